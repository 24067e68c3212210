# What a job can block

## The problem

The agent is one event loop. If that waits for 30 s, the server counts as dead and may be switched off,
with every user's jobs on it. An independent check did this with an ordinary job: 2,000 threads wrote to
the job's own gate file, and the agent's next write queued behind them for the kernel's lock. We had
thought of a file in memory as something that never blocks.

## Everything that the loop touched

| what | how a job could hold it up | now |
| --- | --- | --- |
| the gate file: reading, writing | the file's lock; punching holes | a thread for each rank, which hands the loop copies |
| the gate file: unlinking, closing | the same lock; freeing gigabytes, or a whole private `/dev/shm` | in threads |
| the longest pause, kept in the gate file | made the agent write whenever the job liked | in the launch table, which only root can open |
| the audit file | saturating the disk | a thread; starts, plans and stops wait for their line, 5 s at most |
| the agent's own log | flooding the journal, or the disk | a thread; lines are dropped once 10,000 wait |
| `/proc/PID/cmdline`, to find keepers | holding the lock on its own memory map | read only for the agent's own account, in a thread |
| making, killing and removing cgroups | they share a lock with every fork | in threads |
| the list of TCP sockets | opening a million | read 200 at a time |
| jobs' logs | already in threads, but in those that starts need too | four threads of their own |

What stays in the loop: the launch table and keepers' records, which are in memory and closed to jobs;
pipes and sockets that never block; and `statvfs` of `/dev/shm`. A job cannot take a lease on its gate
file, since its keeper has it open for writing.

## Options for the gate file

| option | why not |
| --- | --- |
| map it, which takes no lock | a job that truncates it kills the agent with SIGBUS, and a page fault can wait too |
| a sealed `memfd` | the gate opens the file by name, also inside containers |
| write from a short-lived process | one that outlived its agent could overwrite a newer plan |
| the shared pool of threads | a few such jobs would use it up, and no job could start |
| **a thread for each rank** | kept; copies are up to 0.25 s old |

A process cannot finish dying while one of its threads waits for that lock. So a job could keep the agent
from restarting, until [the shim took over the writing](bugs/job-blocks-agent-restart.md).

## The shim

A shim's main thread both enforces a job's end and does delicate work for it. A review found two ways in which a job of an
ordinary account kept that thread from the first.

- It slowed the shim with large requests about steps, and made dead orphans faster than they were reaped. A limit of 5 s
  then took 37 s, and now takes 6.4 s.
- It paused the `find` that looks at its checkpoint, between the change of account and the exec, for which `subprocess` waits
  with no timeout. The job was still running 120 s later. That `find` was also outside the job's cgroup.

Both are mended, but a save must read the job's files in `/proc`, and a job with FUSE can keep such a reader waiting. (We stood
in for that with a log that blocks.) So there is also a rule that needs no list of cases.

| option | why not |
| --- | --- |
| the agent kills a task that is overdue | time limits must hold while the agent is away |
| do the save in a thread, and the kill in the main one | the kernel hands orphans to the main thread, and the save must reap them in step with its reading |
| **a watchdog thread that only kills** | kept; it wakes once a second, and counts from when it first sees a duty undone, so a shim that was paused still lets its job save |

## The steps' port

- **A flood.** One process of a neighbour's, connecting in a loop, made 8 of 10 steps fail to start within 4 s, and the other two
  took 6 to 12 s. It also kept the shim busy on a whole core, as root. A job of one server now uses a Unix socket. A job of several has no
  neighbours, but can still be flooded over the network. A filter by source address would shut out servers with several
  addresses, or with translated ones, and so was left out. [A later fix](bugs/steps-port-flood.md) turns strangers away by their first bytes.
- **A closed connection.** A job that had used the port left it in `TIME_WAIT`, and the next job of several servers failed to
  start. Checking the port before taking jobs would let one job idle a server for a minute. A privileged port needs root, and an address for
  each server. Instead each shim binds the port with `SO_REUSEPORT` while its job runs, which only the same account can share.
