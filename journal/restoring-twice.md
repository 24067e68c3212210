# Restoring the same backup twice

## The problem

A backup holds a queued job. It is restored, the job is released, and it runs. The same backup is
restored again, and the job is held as if nothing had happened. Released again, it ran again under the
same attempt number, and overwrote the first run's log.

## Options

The backup cannot know, so something outside it must remember.

| option | why not |
| --- | --- |
| Carry the releases over from the store that is replaced, or from a replica's memory | A restore is mostly needed when those are gone. |
| Leave a mark beside the backup file | A copy has none, and it does not say which jobs ran. |
| Have agents list every job that they have run | It would help the first restore too, but is up to 2,000 jobs from each of 12,000 servers, all through the log. |
| **Number a released job's attempts from the time of the restore, and have agents list just those** | Chosen. |

The numbers alone keep P2 by construction: no attempt starts twice. They also let an agent tell a
released job from the name of its log folder, so it needs no new file. A release already waited for every
server to register, and a registration now brings that list, which is almost always empty.

The list can be lost with a server. The job is then held like any other after a restore, and releasing it
is the same risk as the first time.

The fault schedule `restore-twice` at first passed even with the agents' word ignored. Its jobs count
through all their earlier attempts, and died of the 13 digits before they had recorded a start. It now
demands a start, and then fails as it should. A user's script that counts up to `HOCKET_ATTEMPT` would
fare no better.

The old rule for a released job's attempt, one past its restarts, had also become wrong on its own: a job
that Hocket stops and starts again has more attempts than restarts.
