# What the planner reaches on sites with real parallel layouts

At 01db290, with default settings. Each site's figure is the median of 3 seeds. The simulator is the one that
`bench/run sites` uses; the sums were made by a script of their own. Nothing is declared. Misses are in bold.
*Before* is 57f493d, the first planner with matrices, which was then [mended](mending-the-planner.md).

## 36 varied sites, which were tuned on

Their mean limit is 98.2. Best-fit makes 86.4 by our implementation (one seed), and 85.4 by a separate one, from
which the targets were set. So loss won back is given against both. Leads are over the separate tuned Slurm
(88.9, and 89.5 with stops), and the guard is against our best-fit.

| | goodput | before | loss won back: ours, separate | target | worst lead | target | guard broken on | worst |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no stops | 92.9 | 92.8 | **55%, 59%** | 60% | **-4.2** | -2 | **5** (target 3) | 1.39 |
| with stops | 94.3 | 94.3 | **67%, 69.7%** | 75% | -0.4 | -1 | **5** | 1.36 |
| with stops, no flows seen | 93.2 | 92.4 | **57%**, 61% | 60% | -0.8 | | 5 | 1.57 |

The planner of named patterns made 23%, 43% and 32% against the separate best-fit. The prototype, run in our simulator once,
made 92.9 and 94.4 with no promise about waiting, so we only match it. Taking each site's worst seed, the rows are
92.3, 94.0 and 92.7. The worst lead is on a site where one job, whose layout was unknown, held an eighth of the cluster and lost 40% of its time.

`bench/run sites` itself, at ffdbe3a, gives the same goodputs. Its baselines are our own, with three seeds (best-fit 86.7, tuned Slurm 89.3
and 90.1), so it reports **54%, 66% and 56%** won back, worst leads of **-4.3**, -0.9 and -0.9, and the guard broken on **5, 6** and 6 sites.
With stops, a new leader every 6 hours cost 0.06 point (target 0.3). One site's decisions took 32 ms at the 99th percentile in that run.

Two more measurements are from 551b83e, a little earlier, which made 92.9 and 94.4. A new leader every 6 hours cost
nothing without stops (93.0). With one seed, a maximum delay of 1 hour made 90.9 and 93.8, and one of 48 hours 93.2 and 94.3.

## 36 sites that were never tuned on

They have been scored three times, and nothing was chosen by them. They are harder: best-fit makes 74.8, tuned Slurm 76.6 (77.4 with
stops), and the limit is 89.9. Many have links that a single flow overloads, or layouts that no framework has by default.

| | goodput | before | loss won back | over a point behind tuned Slurm | guard broken on |
| --- | --- | --- | --- | --- | --- |
| no stops | 79.4 | 78.6 | **30%** (target 50) | 5, by 7.1 at worst | **8** (target 5), by up to 1.99 times |
| with stops | 82.0 | 81.2 | **48%** (target 65) | 1, by 1.1 | **9**, by up to 1.88 |
| with stops, no flows seen | 81.1 | 80.4 | 42% | none | 8, by up to 1.45 |

The 30 sites of the same kind that we did tune on gave about 34% and 51%.

## The reference site, and the older workloads

| workload | tuned Slurm | no stops | named patterns | with stops | named patterns |
| --- | --- | --- | --- | --- | --- |
| `tallow-blind` | 94.5, 94.9 | **95.4** (95.3 to 95.5) | 96.7 | **97.0** | 98.3 |
| `tallow-mesh` | 97.4, 98.2 | **97.3** (97.0 to 97.5) | | 98.9 | |
| `tallow-mesh-flows` | 94.9, 96.3 | **94.9** (94.8 to 95.7) | | 97.0 | |
| `tallow-mesh-probed` | 97.4, 98.2 | 98.7 (98.7 to 98.8) | | 99.2 | |
| the mean of those four (targets 97.5, 98.8) | | **96.6** | | **98.0** | |
| `tallow-probed` | | 96.4 | 97.2 | 98.5 | 98.7 |
| `tallow-full`, `tallow-pinned` | | 98.0, 97.8 | 98.2, 98.7 | | |
| `narrow` | | **94.8** | 96.6 | | |
| `itp-week` | | 96.4 | 96.4 | 96.5 | 97.4 |
| `theta-blind` | | 81.2 (79.3 to 82.8) | 81.2 | 85.2 | 86.1 |
| `theta-probed` | | **86.6** | 88.8 | 89.2 | 90.0 |

**Three of the older workloads are still more than the one point allowed below the planner of named patterns,** which was tuned
on them and knew their three patterns. It was five, and `theta-blind` had fallen to 75.3. But `tallow-blind` with stops has lost 0.9 since then.

A decision takes 15 to **32 ms** at the 99th percentile at the reference site (target 20), and is over 20 with 8 flows a pair or probed meshes. On the
36 varied sites it takes 19 at most, or 21 with no flows seen. The machine had every core busy.

## What limits it

- **Jobs that overload their own links**: 2.6 points without stops, and 1.9 with. Some would in any place: a ring sends more
  than a small rack's links carry. Under an unknown hash a job's own flows collide by chance. And the first run of a recipe
  is a guess, which cannot be undone unless the job can be stopped.
- **Idle servers**: 2.6 and 1.5 points. Much of it is a remainder that no waiting job fits, on sites whose jobs are nearly all multiples of 16 servers.
- **The guard.** The rules that gain more goodput make small jobs wait, and break it on more sites.
- **Worth trying next:** planning the rank order of a new recipe for its worst likely matrix, and not its mean; and showing the
  planner a job's first minutes in a trial place, where the job allows that.
