# A server that kills its jobs

A broken server is free again at once, so it gets the next job too. At 140f085 one job's six attempts
all failed on server0 within a second, with five servers idle, and then ten more jobs did.

The difficulty is that most failures are the job's own fault, and look the same.

## Options

| option | why not |
| --- | --- |
| Drain a server after three failures in a row, until an operator undoes it | One user with a typo drains the cluster, server by server. |
| The same, but only for different users | One user's sweep is still eaten whole. And a user who crashes everywhere primes every server, so that anybody's next crash drains it. |
| Let a user's jobs avoid a server after one failure | Every typo would idle a server for that user. |
| Pauses that start short and grow (chosen) | See below. |

The chosen rule is like the outlier detection of load balancers: failures in a row, a pause that grows,
and a cap on how much is ejected. Since a wrong verdict costs a minute, or ten, the evidence can be as
little as two or three failures. Two things are ours. One user's failures only steer that user's jobs.
And a user is a witness against one server at most, and against none while their jobs fail elsewhere.

## What it costs and saves

The real state machine, driven by a model: 200 servers kept full for 3 days, 30 users of very uneven
activity, jobs of 2 hours on average, and 15% of jobs failing early by their own fault (each user has
their own rate). The bad server fails every job within a minute. Three seeds each.

| | jobs lost to the bad server | good servers set aside |
| --- | --- | --- |
| no bad server | | 0, 0 and 2 times: at most 0.002% of server time |
| one bad server, no rule | 8,616, 8,507 and 8,454 | |
| one bad server | 37, 28 and 55 | 1, 0 and 1 times |
| the same, and a single user | 10, 10 and 10 | never |

On a running cluster (`bench/run failures --parts bad-server`, on a busy machine), the three
streams of whole-server jobs lost 3 each in all of three runs, which is the target. **The fourth stream
lost 9, 7 and 6.** There ten jobs of one accelerator arrive at once, and up to eight are packed
on the bad server before the first has failed. Starting
only three young jobs on a server at a time would meet the figure, but only because these fail within a
second. A real job fails after it has loaded its libraries, and no wait of that length is worth imposing on
every small job. We left it; a health check catches such a server before any job does.

## Failures are not evidence

That rule was wrong in one common case. Small jobs are packed on the fullest server, so everybody's
mistakes land on the same one. In an independent check, eight mistyped commands of two users kept a
working server out for 62 h, while a third user's job ran there.

| option | why not |
| --- | --- |
| Run a test job before blaming a server | Hocket knows no command that needs what the users' jobs need. `true` passes on nearly every broken server. An operator who knows one has the health check. |
| Ignore "no such command" | A missing mount says the same, and most mistakes exit with 1. |
| Blame only when the same recipe works elsewhere | Where no recipe is ever repeated, nothing is confirmed: the model lost 2,826 to 2,855 jobs, one a minute. |
| That, or a long run: five users, or one user's fifth failure (chosen) | See below. |

So the user's own work on another server is the test job, and everybody avoids the suspect for a minute
to give it time. A model like the one above, written anew, with 30 users and three seeds:

| jobs lost in 3 days | before | now |
| --- | --- | --- |
| three recipes a user | 31, 69 and 65 | 37, 71 and 50 |
| no recipe repeated | 47, 40 and 35 | 76, 88 and 125 |
| a single user, three recipes | 10, 10 and 10 | 10, 12 and 11 |
| good servers set aside, with no bad one | 0, 0 and 0 times | 0, 3 and 1 times |

Asking for evidence costs jobs where there is none to be had. And the model, whose jobs take whole
servers and fail at random, is no better off: a good recipe that fails by chance is confirmed too. What
is gained is the case above, where the server is now never set aside.

## Bursts of small jobs

We took up the idea that we had left. A job that has begun cannot be run again, so the only way to lose
three of a burst is to start three. The agent does it, and not the planner, which would have to scatter
small jobs over servers that large ones need. Launches that still wait are handed back by the agent,
which alone knows that they have not begun: a withdrawal by the scheduler could meet a start on its way,
and fail an innocent job. The objection stands that 3 s catches only early deaths, so it is a setting.

## Telling the planner

A user may have tens of thousands of jobs waiting, so we do not rewrite them all when a server becomes
suspect. The applier hands a job back when the planner places it there, now with that server in
`Request.avoid`. That costs one round for each job that comes up.

When the avoidance ends the planner must be told again. As an ordinary fact that would race with a start
that is already on its way, and leave the planner thinking that a running job waits. So the leader does
it between rounds, when no decision is on its way.
