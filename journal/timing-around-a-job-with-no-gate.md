# Timing around a job with no gate

## The problem

A job with no gate cannot be held, and its phase wanders by its jitter in every loop. Following it with
new plans would put an entry in the log every few seconds for each such job. So at first "timed around
it" seemed to mean only that its neighbours run free.

## What happens by itself

When two free jobs collide, both lose the same time, and their phases stay as they were. But if one is on
a grid with padding, it makes its loss up and the other does not. So the job with no gate is pushed
back. If the grid's period is just above its loop, it creeps forward until it touches the end of the
gated job's burst, and is kept there.

Two jobs on one link, in real bytes, with bursts of 42% of the loop and 2% jitter. Each cell is the mean
loop over the ideal, gated job first, for two seeds of 160 loops on a busy machine. The period is the
longer loop and some padding.

| loops, gated and not | free | padded 1% | 2.5% | 5% |
| --- | --- | --- | --- | --- |
| 360, 400 | 1.17/1.17, 1.18/1.17 | 1.14/1.03, 1.14/1.03 | 1.15/1.04, 1.15/1.04 | 1.17/1.06, 1.18/1.07 |
| 388, 400 | 1.17/1.17, 1.19/1.19 | **1.04/1.01, 1.04/1.01** | 1.08/1.05, 1.08/1.04 | 1.11/1.07, 1.09/1.05 |
| 400, 400 | 1.09/1.09, 1.07/1.07 | 1.05/1.01, 1.06/1.01 | 1.08/1.02, 1.06/1.02 | 1.07/1.04, 1.09/1.04 |
| 400, 388 | 1.19/1.19, 1.19/1.18 | 1.20/1.06, 1.21/1.18 | 1.18/1.16, 1.22/1.14 | 1.19/1.14, 1.22/1.12 |
| 400, 360 | 1.16/1.18, 1.17/1.17 | 1.21/1.17, 1.19/1.17 | 1.19/1.17, 1.21/1.16 | 1.22/1.17, 1.23/1.18 |

It works only if the job with no gate is the slower. Each touch delays both jobs by the ungated one's
padding, and the gated one's padding must cover that. More padding does not help, since both grow alike.

## In the planner

That is one more term in what a timetable is expected to cost, so the usual search finds such periods
and refuses the rest. The job with no gate is given turns like any other, which it never reads: that
is how a new leader finds the group again. Whether a job has a gate is part of its profile, for the same
reason.

The first version of the term still timed the pair of 400 and 388 ms. It expected the gated job to skip
a turn now and then and lose 12%, where it really lost 20%. A timetable whose padding cannot cover the
push is now refused outright.
