# What the planner reaches when it is told nothing

At 587407f, with default settings: the median of 5 seeds, and the range. Goodput is in percent. The
guard is kept up to 1. Runs were spread over separate machines. `bench/run logs --workloads FOLDERS`
makes the same tables.

## The five reference workloads

`tallow` is the generated reference site. `itp-week` is a real week of GPU jobs with no time limits, and
`theta` is twelve real days of large jobs. Arrivals, sizes and run times are real there; fabrics and
traffic are assumed.

| workload | best-fit | `switches` | no stops | target | with stops | target | limit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `tallow-blind` | 81.7 | 92.5 | **96.7** (96.6 to 97.1) | 97 | 98.3 (98.1 to 98.7) | 98 | 100 |
| `tallow-probed` | 81.7 | 92.5 | **97.2** (97.1 to 97.9) | 98 | **98.7** (98.7 to 99.1) | 99 | 100 |
| `itp-week` | 96.1 | 96.1 | 96.4 (96.3 to 96.5) | 96.1 | 97.4 (97.3 to 97.5) | 97.3 | 98.2 |
| `theta-blind` | 75.8 | 75.6 | **81.2** (81.2 to 82.8) | 82 | 86.1 (84.5 to 86.7) | 86 | 92.0 |
| `theta-probed` | 75.8 | 75.6 | 88.8 (88.4 to 89.7) | 86 | 90.0 (89.8 to 90.5) | 89 | 92.0 |

Misses are in bold. The guard's use is 0.82 at most. These five were tuned on, and `theta-blind` moves by
two points with any small change: 4879172 made 82.3 and 84.6, and the commit before it 81.8 and 86.7.
So it sits on both of its targets, and neither is safely met.

A decision takes 19 ms at most at the 99th percentile, except on `tallow-probed`: 22 ms there (17 at
4879172, on faster machines), and 27 ms on its preset. At 12,000 servers it takes 28 ms. A second scorer,
written from the file format alone, checked three earlier runs with stops. It found no broken rule, and
agreed on goodput within 0.06 point.

What the time to save and load costs, at 4879172:

| | stops for each day that a job runs | goodput if saving and loading take 9 s each | as given | 10 minutes each |
| --- | --- | --- | --- | --- |
| `tallow-blind` | 0.6 | 99.1 | 98.5 | 98.0 |
| `tallow-probed` | 0.7 | 99.4 | 98.8 | 97.9 |
| `itp-week` | 0.4 | 97.4 | 97.4 | 97.3 |
| `theta-blind` | 2.3 | 87.0 | 84.6 | 84.4 |
| `theta-probed` | 1.4 | 90.4 | 90.2 | 89.5 |

With slow checkpoints it stops about half as often, and still gains.

**The first round's workloads** lost no more than 0.3: `tallow-full` 98.2 (was 97.8), `tallow-pinned` 98.7
(98.4), `narrow` 96.6 (96.9), and `tallow-day` has an efficiency of 99.9.

**Timing** is worth nothing at the reference site (untimed: 97.0 and 97.4), 2.4 points on `theta-blind`,
and about 1 behind thin links, all at 4879172. Behind thin links `loss_cut` is now 0.34 over 24 generated
workloads, but **0.24 on the first 8**, which are those that `bench/run timing` uses. The three commits
before gave 0.35, 0.37 and 0.28 on those.

## Other weeks: the targets are missed

Forty weeks were made from four real logs, on hashed, probed and sprayed fabrics from 1 to 1 to 8 to 1,
and on pods of up to 256 servers. Up to 30% of their recipes are all-to-all. We tuned on 24. The other 16
were scored four times, near the end, and no number was chosen by them. The rows for the 24 are at 4879172.

| | best-fit | `switches` | Hocket | limit | loss won back | over a point below a baseline | guard broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16 held back, no stops | 86.7 | 88.0 | 89.9 | 97.8 | 29% (target 60) | 2, by 5.7 at worst | 3, up to 1.12 |
| 16 held back, with stops | | | 92.5 | | 52% (target 75) | 0 | 2, up to 1.16 |
| 24 tuned on, no stops (3 seeds) | 88.1 | 88.3 | 91.9 | 98.8 | 36% | 4, by 5.7 at worst | 4, up to 1.21 |
| 24 tuned on, with stops (3 seeds) | | | 94.0 | | 55% | 1, by 1.4 | 1, at 1.00 |

Stops made 5 of the 40 worse, by half a point at most.

## What limits it

- **Huge all-to-all jobs.** On several of Theta's weeks a job takes a third of the site, and overloads its
  links wherever it goes. That is 10 to 14 points on those weeks, for every policy, while the limit
  assumes no network at all. It is the largest part of the loss that is not won back.
- **Gathering servers for large jobs.** Where the network hardly matters and jobs are large, Hocket can
  leave up to 5 points more idle than best-fit. These are the weeks on which it loses. We think that it
  starts small jobs early, to keep their guard, and then has none to fill the gaps with. That is not proven.
  So **the queue is not yet never worse than best-fit.** A rule that would make it so by construction is
  to follow the shadow's own order whenever the shadow has done more work. It was not tried.
- **The first job of a recipe,** under an unknown hash: 1.1 points at the reference site, and 7 on Theta.
- **Idle servers at the reference site** are 2 points without stops. Racks have 25 servers and nearly all
  jobs an even number, and filling the odd ones takes a job across racks.
- **The guard** rests on [a shadow that must guess run times](keeping-the-guard.md).
- **Priorities.** With a fifth of jobs urgent and no stops, the commit before 4879172 made 93.2, against 95.0 for
  `switches` and 80.3 for best-fit. An urgent job hardly waits for a good hole. With stops it made 97.2.
