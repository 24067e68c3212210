# Arrays, dependencies and updates

A Slurm user who tried Hocket could not submit a sweep, chain two jobs, or change one that waited. All three are
easy to add naively, and each then breaks something. A replica is one thread, and a command of a few bytes
could now change thousands of jobs on it. And the promise to the first job (P14) assumed that a job's request never changes.

Times below are processor times of the state machine alone, from three runs, unless they say otherwise.

## Elements get their records late

| an array of 10,000 | to submit | to cancel while it waits |
| --- | --- | --- |
| all elements made at once | 250 to 308 ms | 116 to 160 ms |
| 100 made, and the next as one is placed | 2.5 to 3.9 ms | 1.1 to 2.0 ms |

The first would have met the target of 1 s. But six such submissions in one entry would cause an election, on every
replica and again in every replay. Making them all a few hundred an entry was considered too. Then a cancellation
or an update must be spread over entries as well, and is no longer atomic with a start.

So an array is one record, and at most 100 of its elements are queued. The planner looks at only 30 jobs of a kind anyway.
The price is that anything which reads the queue must remember the rest: counts, metrics and estimated starts
all had to be taught. The planner's decisions do not know how long the backlog is.

An element is named `12_3`, and has no number of its own. Reserving 10,000 numbers for each array would have let
a user outrun the jump that a restore makes, which assumes at most 1,000 a second.

`array_ack_s`, the slowest of six arrays on three real replicas, was 0.016 to 0.034 s in six runs.
On three replicas and 1,300 agents with fake jobs, on a machine that was busy with other work, an array of
10,000 was acknowledged in 10 to 18 ms, and all of it ran 7.2 to 7.5 s later. Another user's slowest
submission meanwhile took 35 ms. **Cancelling it while all 10,000 ran is still one entry:** that was
acknowledged in 184 to 212 ms, and the other user's slowest submission took 378 to 479 ms. There was no election.
Spreading that out would make every path that ends a job ask its array first, so it was left.

## What follows from an end is done a little at a time

| one cancellation ends a chain of 50,000 | the longest entry | entries |
| --- | --- | --- |
| at once | 527 to 586 ms | 1 |
| 400 steps an entry | 10 to 13 ms | 250 |

The work left is in the ledger, so a snapshot carries it, and users take turns. A job is not forgotten while
anybody still has to hear of its end. At first the steps ran once, after an entry's commands. They now also run after each
command, so what a command does depends less on how the leader happened to batch it.

That bounds an entry, but not a user who holds and releases an array in a loop, since the API's rate limit
sees only the small requests. So the state machine allows each user 2,000 such jobs a second. The first version
counted only commands that succeeded, and never refused a cancellation. A refused submission with 256 dependencies, or a
cancellation by a state that matched nothing, was then free. Both now count. So do these changes towards the
next snapshot, or a short log could take minutes to replay.

## One state for every wait

A restore already put jobs in `held`, which the planner never hears of. Holds by people, dependencies and arrays
use the same state. The other choice was a flag on a queued job, as in Slurm, but then every reader of the queue
must remember the flag. This way a job that is held gathers no age by construction. The alert for held jobs had to
get a metric of its own.

After a restore any element may have run, so all are made and held. A dependency that seems never to be met does not end
a job while the restore holds it. The backup may lack the success that started it, and cancelling it would kill a sound job.

## An update races with the planner

The planner may decide to backfill a job because its limit is short, just as its user makes the limit long. Both
are in order in the log, and the first job is then late. A hold and a release in the same gap are worse: the
planner is told that a running job is gone. So each decision carries the position that its planner had seen, and
the validator drops it if the job was revised since. With that check taken out, the simulation reports a broken P14.

A user could then keep the first place for ever, by spoiling each start with an update. So a job that asks
for more goes to the back, and one that asks for less keeps its age. Keeping the age always, as Slurm does,
was rejected for that reason.

## What the simulation found

`bench/run simulation --sweeps` aims such a change at three in ten of the planner's starts. At first 18 of 60 seeds
failed with a promise that was later than limits gave. In those that were traced, the planner had counted a job whose start was then
dropped or refused, in a promise made in the same round. That exception was already in the fine print, but the
checker had never needed it. Taking such promises back would let a user keep another's promise out of the log for ever, so
at first the checker allowed for it. Such a promise is now [brought forward](breaking-the-latest-start.md#a-promise-that-counted-a-refused-start).

The planted bug that leaves stopping elements out of an array's limit was not caught at first, because
elements had one server and were hardly ever stopping. Some now have two.

Five of the next 430 seeds failed too. In three, a job had ended just as the promise was made and was queued for a restart. The fine
print has that exception as well, and the checker knew it only for jobs that finished, since no earlier load had both limits and
restarts. In two, an element that was cancelled before it had a record showed its array's time of ending. That was fixed.

Then 3 of 2,000 failed, again in the checker of P14. It broke a tie between two promises by the jobs' numbers, which no
longer give their age, and it did not know that the planner may hear late that a job has stopped avoiding a server. With that
corrected those seeds pass, and so did 1,200 new ones: 19,236 faults, 70,697 elements, 33,648 updates and 24,593 holds.
