# Learning a job's real loop

## The problem

Users declare a wrong profile or none, and loops change. But padding is about 1% of a loop, so the
planner must know a loop to better than that, and must not take noise for news: with 20,000 jobs,
even a rare false alarm is a steady stream of new plans.

## What we tried

**The median of the last five stretches of 12 loops, changed at three deviations.** It was simple,
and it ignored checkpoints. But 60 loops fix a loop only to 1%, however long the job runs, and three
deviations are passed by chance in one test of 400. The scale benchmark saw jobs replanned across
a failover that had nothing to do with it.

**All the evidence since the loop last changed, at 4.5 deviations** (f730417). A stretch unlike the
rest is put aside as a stall, and three in a row begin a new loop. Chance is judged by how much the
stretches themselves wander, so correlated jitter is not taken for a change, and is padded for. A true
profile now survives 20,000 loops unchanged (a test), and the scale benchmark saw no more disturbed jobs.

**A second look at 96 loops.** A job that declares nothing gets its first profile from 12 loops, and
that is off by 1% or so. Such an error is near the threshold, so it was found at any odd time in the
next ten minutes, and up to 11 jobs got new turns at once. The scale benchmark blamed failovers for
these. Now a profile that was learned from few loops is replaced when there are 96, significant or
not. We ran the planner alone on that benchmark's jobs at 3,000 servers, for 48 seeds, and counted
new plans:

| | minute 1 | minute 2 | minutes 3 to 10 | the same, with five new planners |
| --- | --- | --- | --- | --- |
| before | 1,719 | 82 | 215 | 99 |
| after | 2,651 | 87 | 15 | 5 |

So a young job is planned about half as often again, and an old one is left alone. In `bench/run
drift` the pair with no profile went from losing 1.9% to 1.7%, and nothing else moved by 0.1 point.

## Bursts cannot be measured

The network lengthens them. We first took the fastest burst seen, and kept the declared one whenever
the bytes agreed with it. That was wrong twice.

- A job that declares the right bytes at too high a rate was never corrected.
- Real bursts vary by themselves. In the lab on a noisy machine they ran 5 to 10% over the fastest,
  jobs skipped one turn in five for good, and timing gained nothing.

Now the planner says how much the network could have lengthened a burst, given the job's rivals. That
gives a bound from below as well as above, and the profile moves only when it is outside the two. For
a job that nothing hinders, the spread of its bursts counts as jitter. As a last resort, a job that
skips more than 1.5% of its turns has its jitter raised by half, up to 2.4 times the measured one.

Lowering jitter again needs a large difference. Otherwise the two rules would take turns for ever,
and each new leader would undo what the last one had learned.

## What it costs

`bench/run drift`: a pair with no profile loses 1.7% over 10,000 loops, against 1.4% when told. With
jitter of 8% it loses about 8.1%, against 7.3% for the best fixed setting, found with hindsight.

Fuzzing the planner with any facts at all found one real fault here: a reported burst of 1e-309 ms
gave an infinite rate. A job writes its own reports, so the planner must survive anything in them.
