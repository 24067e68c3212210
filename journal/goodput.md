# Where goodput goes, and what won it back

> This describes the first planner, up to 140f085. Its queue, prices and collision model have since been
> replaced: see [a queue that needs few prices](a-queue-with-few-prices.md).

"The reference workloads" are four fixed ones on which our targets were set. The presets of the same
names are generated like them, but have fewer all-to-all jobs than the reference `tallow-full` and are easier. Unless a table says otherwise, tuning runs used a stride of 64.

## The problem

Under best-fit the reference `tallow-full` loses 16.9 points to collisions, 2.2 to jobs overloading
their own links and 0.5 to idle slots. `narrow` loses 28.2 to collisions. The paper's policy wins
[almost none of that back](cassini-baseline.md), because most neighbours' loops do not fit. So the
work is in not having such neighbours, without leaving servers idle in their place.

## The road

| step | `tallow-full` | `narrow` |
| --- | --- | --- |
| best-fit | 80.7 | 70.7 |
| price every waiting job for the holes, with guessed prices | 95.5 | 82.8 |
| search the prices on `narrow`, with one for ending together | 97.5, guard broken | 96.5 |
| search them on many kinds of workload (c54b7c2) | 97.0 | 95.7 |
| [bound the waits by a twin](waiting.md); forgive what a job would cost anywhere; fear collisions more | 97.8 | 96.9 |

The second row was a wrong guess worth keeping. We paid a job for filling servers that were stranded
behind a busy link, so jobs took those and collided, and left scattered holes for the next. More of
that price made it worse: 76.6%. A hole lasts until the next departure; a collision lasts a whole job.

## What each part is worth

Each row takes one thing out of the finished planner, with no new tuning. `narrow` is the mean of 16
fresh workloads, and `tallow-full` of 3 seeds. Differences under 0.3 are noise.

| without | `narrow` | `tallow-full` |
| --- | --- | --- |
| nothing | 95.0 | 98.1 |
| overtaking: only the first in line is considered | 88.6 | 93.2 |
| most of it: the first 10, not 200 | 94.3 | 97.2 |
| lining racks up by when their jobs end | 93.2 | 97.2 |
| prices for pieces and holes | 93.5 | 96.2 |
| timing | 93.7 | see below |
| fearing collisions more than they cost | 94.4 | 97.5 |
| forgiving a job what it would cost on an empty cluster | 87.7 | 97.9 |
| the search for rank order under the hash | | 97.1 |
| laying grids by columns | | 97.5 |
| all candidates but the first | 95.0 | 98.1 |
| the twin | 95.1 | 98.3 |

On `tallow-pinned`, moving flows as neighbours come and go is worth 0.2 (98.7 against 98.5).

The surprise was lining up. We added it as an afterthought. Time limits are two to four times too
long, but steadily so, and that is enough to make whole racks fall idle together. With no limits at
all the term switches itself off. The other surprise is that further candidates earn nothing on
average: the knapsack's first answer is good. We kept them because they are what spreads an
all-to-all job that would overload its racks.

## What did not work

All of these are in 3df828b, and each changed goodput on 48 fresh `narrow` workloads by less than 0.1:

- A price for holes that no set of waiting jobs could fill exactly.
- Counting a link as less taken when its job's loop is a popular one, to invite partners.
- A bonus for short jobs, a bonus by size, a price for link capacity, and a price for local jobs in
  racks with a free link.

Weighing a job's own overload two or three times higher gained 0.2 on some kinds and lost it on others.
We did not build look-ahead by rollouts. Packing is chaotic, and by a rough count one decision would
need hundreds of them to see through the noise, which is over the time allowed.

## Finding the prices

CMA-ES on a few workloads a generation chased their luck. What worked was to run each random nudge and
its opposite on the same fresh workload, and follow the mean of many such pairs: `bench/run tune`.
The training workloads have seeds from 100 up, and the reference `narrow` served only in the first
search, though we watched all four throughout. The last round of 3,000 runs moved nothing beyond noise, so the prices are at a flat optimum.

`hocket-untimed` has prices of its own, from the same last search on `narrow` as the timed ones. That
raised it from 93.75 to 93.94 on 48 fresh workloads, and so lowered what we can claim for timing.

## Results

The reference workloads at 1f6a641, as the median and range of 5 seeds, at the default stride
(`bench/run goodput --workloads ...`). The guard is kept up to 1.

| workload | `hocket` | p99 slowdown | guard use | `hocket-untimed` | `best-fit` | `ideal` |
| --- | --- | --- | --- | --- | --- | --- |
| `tallow-full` | 97.8 (97.4 to 98.2) | 1.03 | 0.43 at most | 97.8 (97.0 to 98.1) | 80.7 | 99.5 |
| `tallow-pinned` | 98.4 (98.0 to 98.8) | 1.00 | 0.39 | 98.5 (98.4 to 98.5) | 80.7 | 99.5 |
| `narrow` | 96.9 (96.5 to 97.1) | 1.09 | 0.46 | 95.4 (94.9 to 95.6) | 70.7 | 98.0 |
| `tallow-day`, efficiency | 100.0 | 1.00 | 0.07 | 100.0 | 94.0 | 100.0 |

An efficiency of 100.0% looked too good. So a second scorer was written from the file format alone,
sharing no code, and run on the decision logs at every hour. Its efficiencies agree with the
simulator's to 0.1 point on all four.

**Timing.** `bench/run timing` has `hocket` lose 36% less than `hocket-untimed` against `ideal`, on 8
fresh `narrow` workloads (95.2, 94.2 and 97.0). On 40 more (`--seeds 40 --first-seed 200`) it is 38%.
The gain ran from -0.7 to 2.9 points, and was below zero on 3 of the 40. Timing hardly removes
collisions, which both avoid: it lets jobs use servers that the untimed planner leaves idle. At the
reference site it is worth 0.1 point, which is 18% of a loss of half a point.

**Other kinds.** `bench/run general --first-seed 50`, 21 kinds with 2 fresh workloads each, closes
91% of the gap from `best-fit` to `ideal`. The worst kind is sprayed at 7 to 1, with 68%. No run was
below best-fit, and none broke the guard.

Last, after all tuning, we changed the reference `tallow-full` in one way at a time. One run each:

| change | best-fit | `hocket` | gap closed | guard use |
| --- | --- | --- | --- | --- |
| sprayed | 97.5 | 98.8 | 63% | 0.75 |
| sprayed at 7 to 1 | 88.4 | 97.1 | 78% | 0.55 |
| the hash is unknown | 83.3 | 96.2 | 80% | 0.59 |
| oversubscribed 2 to 1 | 97.1 | 99.7 | 106% | 0.78 |
| no time limits | 72.7 | 97.3 | 92% | 0.66 |
| every limit is a week | 72.7 | 96.8 | 90% | 0.45 |
| no profiles | 83.3 | 97.4 | 87% | 0.40 |
| rates 30% higher | 76.1 | 95.3 | 82% | 0.50 |
| 60% more of the jobs all-to-all | 81.7 | 97.3 | 87% | 0.44 |
| three priorities | 80.8 | 97.8 | 91% | **1.04** |

With priorities, the slowest 1% of single-server jobs waited 38 minutes against a limit of 37. A
lower priority may not take servers that are being gathered for a higher one, and we left that so.

## Against the baseline

[The baseline](baseline.md), 2ec0adc, and 9af3d1f ran in turn on an otherwise idle machine of 32 virtual
cores: `hocket simulate WORKLOAD --seed S`, the four reference workloads side by side, after a run
to compile. Each cell is the median and range of seeds 0 to 2.

| workload | commit | goodput | p99 slowdown | p99 decision, ms | in the planner, s |
| --- | --- | --- | --- | --- | --- |
| `tallow-full` | 2ec0adc | 95.2 (95.2 to 95.8) | 1.18 (1.17 to 1.21) | 56 (45 to 171) | 18 (15 to 25) |
| | 9af3d1f | 97.7 (97.4 to 98.1) | 1.03 (1.02 to 1.06) | 11 (10 to 12) | 26 (25 to 30) |
| `tallow-pinned` | 2ec0adc | 98.4 (98.1 to 98.8) | 1.05 (1.04 to 1.05) | 40 (32 to 41) | 16 (15 to 17) |
| | 9af3d1f | 98.2 (98.0 to 98.5) | 1.00 (1.00 to 1.01) | 17 (15 to 17) | 27 (26 to 30) |
| `narrow` | 2ec0adc | 94.8 (94.7 to 95.3) | 1.27 (1.20 to 1.29) | 83 (73 to 106) | 2.9 (2.4 to 3.3) |
| | 9af3d1f | 96.9 (96.5 to 97.1) | 1.09 (1.08 to 1.13) | 5.4 (4.7 to 7.3) | 2.7 (2.6 to 3.3) |
| `tallow-day`, efficiency | 2ec0adc | 99.8 (99.8 to 100.0) | 1.00 | 5.1 (4.7 to 5.4) | 4.0 (3.8 to 4.6) |
| | 9af3d1f | 100.0 | 1.00 | 1.9 (1.8 to 2.2) | 16 (14 to 18) |

Goodput rose by 2.5 points on `tallow-full` and 2.1 on `narrow`. On `tallow-pinned` it did not rise:
the median is a little lower, within the baseline's range. On `tallow-day` it is unchanged. The
median decision is as it was, at 1.3 to 2.1 ms, and 0.5 to 0.7 ms on `tallow-day`.

The cost is the planner's total time, which grew by about half or more on the two full sites and nearly
fourfold on `tallow-day`. The two commits' clocks differ: the baseline reads the wall clock, and 9af3d1f
its thread's processor time. That can only favour 9af3d1f, though it should do so little on an idle machine.

## What limits it

- **Very large all-to-all jobs** overload their own racks wherever they go. That is most of what is
  left on the harder kinds, up to 4 points. They are under 1% of jobs, so the 99th percentile hides them.
- **Small sites with several awkward features at once** do worse than `general` suggests. On 20 such
  mixtures the guard broke on 3, as often as best-fit breaks it against itself under another seed,
  but once by half. In earlier runs the share of the gap closed fell as low as 14% there.
- **`ideal` is not a ceiling.** Its own queue leaves slots idle, and we pass it now and then.
- **Timing matters only behind thin links.** At the reference site placement avoids nearly every
  collision, and there is little left to time.
