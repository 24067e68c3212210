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

One cost is left. A process cannot finish dying while one of its threads waits for that lock. So if the
agent is restarted while a new plan is stuck behind such a job, the next agent starts only once the job
lets go or is killed.
