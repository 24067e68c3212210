# Ranges of sizes, early stops and emptying, in the planner

## The problem

On 36 varied sites, 1.4 points of goodput were servers that no waiting job fitted, nearly all on weeks of Theta's log, whose jobs are all large.
Another 0.6 were free slots of part-used servers, and 0.3 were jobs placed on a wrong guess of their traffic.

## How it was measured

Paired runs of one seed, with a third of the recipes able to halve, up to 16 flows a pair, and early stops allowed. For speed the stride was 32, and
in all but the first comparison servers reported every 3 minutes. ± is the standard error over sites. The 23 "quick" sites are Theta's 12 and 11
generated ones. These runs predate the changes to the queue's claims and stops.

**One seed is noisy in a way that misled us twice.** Early stops seemed to cost 1.7 points on one site and 0.4 on `tallow-blind`. Each time the whole
difference was a single large job that cannot be stopped, and had been placed on a wrong guess: 2.5 and 0.35 points by itself.

## What the planner knows of a smaller size

- A waiting job is one `Request`, and `at_size` makes the request of one attempt, with its limit, its time run and its mesh to scale. So nothing that
  prices, promises or tracks a job knows of ranges.
- A job is told its sizes, as Slurm's `8-16:4` tells them, but its layout need not be declared. The step says how many servers a replica has. A matrix that
  was seen at one size then shows how the replicas are numbered, since only one stride makes the traffic between them a ring or a tree
  (`traffic/replicas.py`). Recipes remember matrices and run times at full size.
- **The latest start is promised for the least size.** A quota or a lost server changes the most that a job can have from one moment to the next, but never
  the least. An overdue job takes any size.

## When to shrink

The first rule was to shrink last: what is idle after backfill goes to a job that can do with it, at the largest of three sizes whose place it accepts, while
the queue holds a cluster's worth. **Without stops that gained 0.55 ± 0.21 on the 36 sites, and 1.6 on Theta's.** Against it, on the quick sites:

| rule | gain | sites over the guard |
| --- | --- | --- |
| the first rule | | 1 |
| whatever the queue's depth | -0.44 ± 0.20 | 3 |
| the head shrinks before backfill, from 0.3 of a cluster | -0.46 ± 0.27 | 4 |
| the same, and it accepts a place that is 5% worse | -0.08 ± 0.22 | 2 |
| jobs also compete for the head at the size that fits, from 0.3 | +0.11 ± 0.21 | 3 |
| the same, and those that do not fit gather only their least | +0.02 ± 0.18 | 3 |
| jobs also compete at the size that fits, from a whole cluster | -0.01 ± 0.20 | 3 |
| **only that, with no step after backfill** | **+0.16 ± 0.12** | 3 |

We kept the last, which is one line of the selector. It lengthened the mean wait by 4%, and the worst use of the guard rose from 1.18 to 1.51.
With a short queue a job also shrinks if it expects to end sooner for it. That is what its user would want, and it was not measured by itself.

## Stops

| change, with stops | sites | gain | sites over the guard |
| --- | --- | --- | --- |
| a misplaced first attempt may move after 2 minutes | quick | -0.09 ± 0.10 | 2 and 2 |
| the same with flows unseen | 6 | -0.04 ± 0.12 | 0 and 0 |
| the same at a stride of 8, three seeds | `tallow-blind` | -0.09 | |
| a first attempt may also be stopped early for another job | quick | +0.02 more | 2 to 5 |
| a misplaced job with no better place goes back to the queue | quick | +0.02 more | 5 and 5 |
| while jobs wait, one grows into a remainder, or shrinks until another fits | quick | -0.05 | 5 to 6 |
| **part-used servers are emptied** | the 8 of ITP's log | **+0.56 ± 0.18** | 3 and 3 |
| the same, four times as eagerly, and early too | the same | +0.70 ± 0.16 | 3 to 2 |

- **The early stop gains nothing that we can measure.** It saves at most 28 minutes of a loss that only large jobs have, and those run for hours. With more
  flows, a new start no longer draws a better hash. What wrong guesses still cost is lost by jobs that cannot stop at all. It stays, for the misplaced job's own
  sake. Nobody is stopped early for another job, since that broke the guard.
- **Emptying** is priced as a whole server for as long as its jobs would have kept it, which lies between the two rows. It cost 0.02 point in saves and loads,
  and lengthened the mean wait by 6 to 10%.
- A job **grows** only while nobody waits. That is worth nothing on a full cluster, but it would be absurd to run at half size beside idle servers.
  Shrinking a running job for another was left out.

## What an independent check found

- **Emptying kept no room** for the jobs that it stopped. Of 2,731 simulated stops, 745 began again on the same server, and 15 waited, once for 72 minutes.
  Each now has a room, and none of 2,525 does either. Goodput moved by +0.03 on five sites.
- Growth stopped jobs that were not resizable, and was all or nothing under a quota. A job with a priority stopped others only for its full size.
  A wide job made the queue deep all by itself. The expedited baselines restarted a shrunk job with its whole request. All are mended.
- A range of 8,192 to 16,384 among 100,000 servers takes 1.2 s to start, and up to 0.5 s a round while it waits.

## The baselines

A baseline always uses what its cluster and its jobs offer, and the simulator takes a lever out of the workload unless the policy's name ends in `+flows` or
`+ranges`. So `best-fit`, which the guard goes by, is the same run with the levers and without, and the stand-in planner of a real site shrinks jobs as Slurm does.

## All levers together

At b6a666e4, with the new queue but for its last change, seed 0 and no short cut beyond the usual stride of 8. The guard is judged against one run of best-fit at a stride of 32.

| goodput, without stops and with | result | aim | sites over the guard |
| --- | --- | --- | --- |
| the 36 sites | 94.70, 95.96 | 95.0, 96.0 | 0, and 1 at 1.17 |
| `tallow-blind` and the three `tallow-mesh` | 98.4, 98.9 | 98.6, 99.1 | none |

The slowest 99th percentile of a decision was 42 ms. Of the 36 sites' loss, 1.8 points are the limit's own. The largest gaps to it are on six sites with heavy
traffic behind thin links, where large jobs overload their own links.
