# Every job starts in two phases

## The problem

A job that may have begun must never run again, so a job that is lost with its server fails unless it has restarts. A job of one server was told to start as it was placed. The log learns of a death 6 to 12 s late, and later still across an outage, so jobs were placed on dead servers and [failed though they never began](bugs/a-job-placed-on-a-dead-server-fails.md). Jobs of several servers did not, because they first wait on standby.

## The options

Both were built as prototypes, and run against four scripts that each force one such failure.

| option | scripts mended | cost |
| --- | --- | --- |
| Make the log's view of servers truer, by deriving outages from the log | 2 of 4 | none to speak of |
| Put every job on standby | 4 of 4, and also the plain 6 s window and a reboot in a prolog | below |

No view of a server can be true at once, so the first only narrows the window. We took the second, and [the first as well](bugs/only-one-leader-knew-of-an-outage.md), since a job that is placed on a dead server still waits 15 s.

## The cost

These figures are the prototype's, from three alternate runs on three busy cores.

| | one phase | two phases |
| --- | --- | --- |
| submission to process, median of 30 | 213, 215, 211 ms | 220, 225, 235 ms |
| each replica's processor time for one of 200 short elements | 11.4, 11.4, 11.8 ms | 12.7, 12.8, 13.1 ms |
| commands for a job of one server | 4 | 5 |

A job that was placed just before an outage of the scheduler now waits for its end.

## What the prototype lacked

- **"Ready" must mean "at once".** An agent starts a burst of jobs three at a time. Had it called them all ready, the others would have waited for seconds past standby, where a reboot fails them. So a task is admitted first, and keeps that place until it starts or is withdrawn.
- **A start can still be given up after standby,** as when a disk fills. The agent may recover and start the task before it hears. A job of one server had a special way back from `stopping` for that. Now any start of which no task is known to have begun is called off "unless it has begun", as for the calendar and revocations, and that way back is gone.
