# The score: what a placement is judged by

> This describes the first planner, up to 140f085. Its queue, prices and collision model have since been
> replaced: see [a queue that needs few prices](a-queue-with-few-prices.md).

## The problem

The paper scores a link by its mean excess demand under the best rotations, and a placement by the
mean score of its links. We needed a score that can be weighed against idle servers, so it had to be
in the same unit: servers' worth of training lost. And it had to be right for jobs that run free,
since most pairs of loops cannot be timed.

Three things make a link's own score a poor guide to that loss.

- A burst moves at the speed of its fullest link. A ring that meets the same neighbour on the way up
  and on the way down loses once, not twice. An all-to-all job meets it on sixteen links.
- On a sprayed fabric no two jobs overload anything, but six do.
- A small job that slows a large one costs more than the reverse.

## Options

We took the jobs running at the end of a best-fit run, predicted each one's slowdown in three ways,
and compared that with 3,000 s of simulated bursts. Each cell is the mean prediction, and then the
mean error for a job.

| | `tallow-full`, 99 jobs | `narrow`, 25 jobs | sprayed 7 to 1, 40 jobs |
| --- | --- | --- | --- |
| simulated | 1.39 | 1.64 | 1.049 |
| excess demand, added over links | 2.34, 0.96 | 3.11, 1.47 | 1.082, 0.033 |
| the exact loss of each pair, added over rivals | 1.56, 0.22 | 1.89, 0.29 | 1.013, 0.037 |
| **arcs marked on 64 moments, fullest link at each** | 1.40, 0.10 | 1.56, 0.10 | 1.039, 0.015 |

## The choice

Placements are scored by the last (`planner/traffic.py`, `planner/collisions.py`). Each job's arc is
marked on 64 moments spread evenly round its circle, in a shuffled order of its own. Jobs that keep
step share an order, so they never meet. The newcomer is not sampled, only the others, so for two
jobs the answer is the exact one to a 64th of a loop. A link's load is then a vector of 64 numbers,
and pricing a job for every hole of 1,000 busy servers takes about 20 microseconds.

The other two stayed where they are good enough and simpler:

- The sum over links guides the search for rank order and spines, which needs only to know which way
  is down. Its result is scored again properly.
- The sum over pairs is what the affinity graph uses. Timing acts on pairs, and in the placements that
  we make a job seldom has more than two rivals. The price is that an overload which needs three jobs
  at once is avoided but never timed.

## Exact arcs

Shifts are never sampled. Over the least common multiple of two periods, each burst of one job meets
the other's at every offset that is a multiple of their greatest common divisor, once each. So the
overlap is a closed formula on a circle of that small length (`planner/circle.py`). It takes the
same time for a common circle of two days as for equal loops, and for unrelated loops it comes out
at the product of the two burst shares, as it should. The tests hold it against a count round the
whole circle. The paper's 5 degree steps are kept in the [`cassini` baseline](cassini-baseline.md).

## An unknown hash

With `hash_known = false` we first treated the spines as one wide link and inflated each job's load.
That says that two rings never collide, when on 8 spines they do so one time in four. Now a rack has
one lane that stands for the link a job loads most, and a rival's harm is multiplied by the chance
of sharing it. Nothing is timed there. We did not try to learn who collides from burst times: a
job's servers cannot change once it has started, and few chance neighbours have loops that fit.
