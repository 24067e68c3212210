# Drift: a padded grid, and when to skip a turn

## The problem

A shift does not last. Take two jobs with the same 1 s loop, each filling one link for 45% of it,
with 2% jitter. Running free, they lose 20.2%. Started exactly half a loop apart, they lose 20.2%
too. The gap between their bursts is 50 ms, and jitter walks across it in a few loops. Once they
overlap, nothing pushes them apart.

Every loss here is the mean loop over the unhindered one, less 1, over 10,000 loops simulated
exactly, with holds and stalls counted.

## Options

We wanted a rule that needs no messages, so that it works without a scheduler and a stall in one job
can hold up no other. That means a fixed grid of turns on the clock. Two things are left to choose:
how much longer than the loop the period is (padding), and how late a job may be and still go
(slip). `bench/run drift --sweep` tries 81 pairs of values. At 2% jitter:

| padding | slip 5% | 10% | 15% | 20% | 30% | never skip |
| --- | --- | --- | --- | --- | --- | --- |
| none | 7.4% | 4.4% | 6.8% | 12.1% | 26.1% | 20.5% |
| 0.5% | 4.2% | 2.1% | 3.0% | 6.2% | 20.3% | 20.5% |
| 1% | 2.5% | **1.4%** | 1.5% | 2.2% | 9.8% | 20.5% |
| 2% | 2.1% | 2.0% | 2.0% | 2.0% | 2.1% | 20.5% |
| 4% | 4.0% | 4.0% | 4.0% | 4.0% | 4.0% | 20.5% |

- The top left is the paper's rule. With no padding lateness only grows, so skips never stop.
- Never skipping fails at any padding we tried, up to 9%. Jobs that are once on top of each other
  lose more in a loop than the padding wins back.
- Too much slip can be worse than no timing. The job collides for many loops and then skips anyway.
- Too much padding costs only itself. When in doubt, pad more and slip less.

## No one setting will do

| | best padding | best slip | its loss | loss with 1% and 10% |
| --- | --- | --- | --- | --- |
| jitter 2% | 1% | 10% | 1.4% | 1.4% |
| jitter 5% | 3% | 15% | 4.5% | 8.9% |
| jitter 8% | 6% | 25% | 7.3% | 16.4% |
| jitter 2%, correlated 0.7 | 2% | 12.5% | 2.6% | 3.4% |
| checkpoints | 1% | 12.5% | 2.1% | 2.1% |

So the planner works both out for each job, from the jitter that its hosts measure and the gap
behind its arc (`planner/drift.py`).

## What the planner gets

`bench/run drift`, at be8e47c; each figure is the mean of 20 pairs. The planner is not told the
jitter, the stalls or the changes.

| | free | shift once | Hocket |
| --- | --- | --- | --- |
| jitter 2% | 20.2% | 20.2% | 1.4% |
| jitter 5% | 20.2% | 20.1% | 4.9% |
| jitter 8% | 20.2% | 20.4% | 8.0% |
| jitter 2%, correlated 0.7 | 20.4% | 20.2% | 2.8% |
| checkpoints, themselves 0.7% | 20.5% | 20.1% | 2.2% |
| one job's loop grows 10% | 18.4% | 18.5% | 4.4% |
| both loops shrink 20% | 20.4% | 20.1% | 1.8% |
| no profile declared | 20.2% | 20.2% | 1.8% |

That is within 0.7 points of the best fixed setting, which was picked with hindsight. One pair lost
at most 1.45% over 5 seeds. 400 jobs in pairs lost 1.45% on average and 1.56% at worst. When one of
them stalled for a minute, the other 199 pairs' losses did not change at all.

## A mistake on the way

With checkpoints the planner first lost 2.8%, and kept changing its mind between 1% and 6% padding.
The fault was the simulator's. To save time its hosts reported every 256 loops, so up to half the
reports held a stall, and one stall looks like a great deal of jitter. Real hosts report every
second. With a report every 32 loops the planner's medians drop the stalls, and it loses 2.2%.
