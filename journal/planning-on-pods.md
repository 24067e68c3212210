# Planning on pods

The planner saw racks only. On a site with a thin core it lost up to 18 points to collisions that it
could not see, and it split segments. A start also cost 602 ms at 100,000 servers, since every rack
was priced.

## The design

**The core is a second tier of the same kind.** Pods stand for racks and cores for spines, so loads,
collisions, prices and clashes are the old code, called twice. Only routing knows both tiers. Turns on
core links came with that, and needed no code in `timing/`. Pods as further rows of the racks' arrays
were not built: every rack would have been padded to a pod's lanes and senders.

**One knapsack within another.** The racks' knapsack already gives the least cost of every total, so run
for one pod it prices any share of the job there. A second one then shares the job out. That covers both
"the tightest pod" and "the fewest racks anywhere", with no list of cases.

**A shortlist** bounds the work: four pods that hold the job, the roomiest of the others, and 64 cheap
and 64 sampled racks in each. A job too wide for an exact search takes its cheapest pieces first.

**Ranks** are partitioned between pods, and then within each. A segment is one node of that graph.
**Steering** adds up the prices of four links, and breaks ties from the flow's hash on.

**The promise** counts whole segments. One server that another job takes can spoil a segment, so beyond
the spare segments the first job names the idle servers that it needs.

## Results

Goodput on 16 sites with pods, at a stride of 100. **One seed** for all but four sites, on a machine that
was too busy for more. Runs of one site differ by up to 0.8, and a stride delays what the planner
learns. Tuned Slurm's figures are from an independent simulator.

| | best-fit | tuned Slurm | without stops | with stops |
| --- | --- | --- | --- | --- |
| mean | 91.4 | 93.4 | 97.0 | 97.8 |
| loss won back | | | 65% | 75% |
| 12,120 servers | 95.6 | 97.1 | 97.6 | 98.9 |
| sites that break the guard | | | 3 | 3 |
| mean of five sites of other shapes, never tuned on | 90.1 | | 97.5 | 98.1 |

With stops the smallest lead over tuned Slurm is 0.1. Steering gained 1.7, 1.0, 0.5 and 0.0 on four
sites, against the same sites hashed. On 24 two-tier sites the mean went from 94.86 to 94.94, the worst
site lost 1.05 and the best gained 1.57. The planner's time there rose by 14%.

At 100,000 servers, `bench/run large_planner --queued 1500` gave 22 ms a start on two tiers and 11 with
pods. A job of 16,384 took 1.0 s on scattered servers and 0.2 s on an empty site. The case that had cost
602 ms costs 29. All are processor time, one run each, at a load of about 55.

## Each change by itself

In points, with stops. Under 0.3 is noise.

| change | gain | kept |
| --- | --- | --- |
| both tiers priced, ordered, steered and timed | 93.9 to 97.6 on the 14 sites without segments; strides of 1,000 and 400 | yes |
| a rent for the core (`CORE`, 0.03) | +0.3, +1.0, +0.1, +0.3 | yes |
| a price on stranded servers (`STRANDED`, 0.1) | +0.8 and +1.7 on the two sites with segments | yes |
| that price at 0.3 | -1.6 and +0.7 | no |
| no job waits because of that price | 0.0 and -0.4, and the same waits | no |
| the tightest pod (`CROWDING`) | 0.0 on four mild sites | yes, for the row after next |
| stops that free one pod (`POD_COVERS`) | 0.0 on the same | yes, for the next row |
| neither of those two, and a rent of 0.08 | -0.3 over seven, and -1.7 on the worst; not taken apart | no |
| a stop costs more for a larger job's room (`DISPLACED`) | 0.0, +0.1, -0.4; use of the guard from 1.38, 1.90 and 1.29 to 0.87, 1.49 and 1.22 | yes |
| `PER_STOP` of 48 in its place | -0.2, and 1.12 on the last two; not tried on two tiers | no |
| `SMALL` of 0.8 | -0.5; 1.47 and 0.85 | no |

The last two were measured on top of the rent of 0.08, so compare them loosely. Holding
servers only in the pods that a job needs was not measured by itself, nor were turns on the core.

## An independent check

**Three seeds,** as medians at a stride of 100. For most sites, seed 0 is the run above, of a slightly
earlier build. One site has only two runs without stops.

| | best-fit | without stops | with stops |
| --- | --- | --- | --- |
| mean | 91.4 | 97.0 | 97.8 |
| loss won back, against the independent simulator's best-fit | | 64% | 74% |
| 12,120 servers | 95.6 | 97.6 | 99.0 |
| smallest lead over tuned Slurm | | -0.6 | 0.1 |
| sites that break the guard | | 1 (2.10) | 2 (2.05, 1.47) |

With stops, two more sites use 0.98 and 0.99 of the guard, so the count could as well be four.

**Our best-fit makes 94.2 and 83.1 on two sites where the independent simulator has 96.4 and 86.4.**
The cause was not found. It is not the stride: at 8, the medians are 94.0 and 82.6, and Hocket moves
by 0.1. Nor is it chance: with the racks and pods shuffled, the best of four runs made 94.1 and 84.5.
Two other readings of Slurm's rule changed nothing, and links' loads agree with a plain model of the
paths. `switches-8h` is 2 points low on the first site too, so the choice of racks is an unlikely
cause. A faster baseline makes the guard stricter: against best-fit on links without limits, the
first site uses 1.22 of it in place of 0.98.

**With flows unseen** (one seed, nine sites), two sites are behind tuned Slurm: one by 0.5, and one with
segments by 3.1, where 6.3% of the time is idle. The others are level or ahead, but two of them lose
6 and 12 points against the same sites with flows seen. The run on 12,120 servers was ended unfinished.

**Islands cost the square of the racks.** On 16,384 racks of two, one link down took 5.4 s and a
gigabyte, and a rack that was cut off had no answer after a minute. Racks of one pod that have lost
the same links are now one kind, and either takes under 0.1 s.

Some 300 random streams, with segments on odd sites, found no split segment and no missed latest
start. All-to-all jobs of 16,384 servers took at most 1.3 s a call. A job that sorts its own servers can
still split its segments. Refusing it was rejected: a script that sorts only to pick a master looks the same.

## What is left

- Two sites break the guard with stops, both for jobs of 2 to 8 servers, and two are at its edge. The
  first two broke it before the planner knew pods.
- Where flows are not seen, a job's rate is inferred from its racks' links alone.
- A start still looks at every server for the promise, which is a fifth of its time at 100,000.
