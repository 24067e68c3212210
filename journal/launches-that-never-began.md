# Launches that never began

## The problem

In an independent check, restarting agents failed 23 acknowledged jobs that had never run, 4 of them on a
clean SIGTERM. A new agent's inventory lacked them, and with a disk that may be old, "I never heard of
it" proved nothing. We needed a proof of absence.

## Options

| proof | cost of a start | still fails a job that never ran |
| --- | --- | --- |
| The agent commits its intent to the log, and waits for that before it spawns. | a commit and a round trip more, and three reports a rank instead of two | a crash between the commit and the spawn; a clean stop while the commit is on its way and there is no quorum |
| On SIGTERM the agent writes down all that it started. An old copy names an old incarnation, so it is useless and never wrong. | none | every crash |
| The keeper writes its rank into a file under `/run` before it forks (kept). | two writes of a page, to memory | a reboot |

Only the last was built; the others were weighed on paper. The first is better in one case: a launch
that is sent to a server just after it has lost its power. That job fails with its server, visibly, as
the jobs that were running there do.

## Why the table can be believed

- It is one file, so it is there whole or not at all. A folder of files could be half deleted.
- It bears the kernel's boot id and a random id. The log remembers the id from each registration, and
  believes the absence of a launch only from the same table. A fence or a restore makes the log forget
  the id, and a new site or server number makes the agent draw another.
- The keeper writes the entry, and not the agent, so no crash falls between the entry and the process. A
  keeper inherits a lock from its agent and drops it after the write. The next agent waits for that
  lock, so it cannot overlook a keeper that is just being born.
- One entry a slot is enough: the log gives a slot away only when it is done with the last launch there.

The launch does not go back to the queue. It stays where it is, and the new agent starts it, so a gang
whose other ranks are already running is not lost either.

## How it is checked

The checker of P1 used to let any fault of an agent excuse the failure of a job that was not yet running.
Now only a power cut or a killed job does, or silence for a gang that had started in part.
