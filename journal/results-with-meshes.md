# What the planner reaches on sites with real parallel layouts

At 57f493d, with default settings. Each site's figure is the median of 3 seeds. Runs were spread over separate
machines, with the simulator that `bench/run sites` uses; the sums were made by a script of their own. Nothing
is declared. Misses are in bold.

## 36 varied sites, which were tuned on

Their mean limit is 98.2. Best-fit makes 86.4 by our implementation (one seed), and 85.4 by a separate one, from
which the targets were set. So loss won back is given against both. Leads are over the separate tuned Slurm
(88.9, and 89.5 with stops), and the guard is against our best-fit.

| | goodput | loss won back: ours, separate | target | worst lead | target | guard broken on | worst |
| --- | --- | --- | --- | --- | --- | --- | --- |
| no stops | 92.8 | **54%, 58%** | 60% | **-3.1** | -2 | **4** (target 3) | 1.32 |
| with stops | 94.3 | **67%, 69%** | 75% | +0.2 | -1 | **7** | **1.76** |
| with stops, no flows seen | 92.4 | **51%, 55%** | 60% | -2.9 | | 6 | 1.90 |
| no stops, a new leader every 6 hours | 92.6 | 53%, 56% | | -3.7 | | 3 | 1.39 |

The planner before made 23%, 43% and 32% against the separate best-fit. The prototype, run in our simulator once,
made 92.9 and 94.4 with no promise about waiting, so we only match it. A new leader every 6 hours costs 0.2
point (target 0.3). Taking each site's worst seed, the first three rows are 92.2, 94.0 and 91.5.

## 36 sites that were never tuned on

They were scored once. They are harder: best-fit makes 74.8, tuned Slurm 76.6 (77.4 with stops), and the limit
is 89.9. Many have links that a single flow overloads, or layouts that no framework has by default.

| | goodput | loss won back | over a point behind tuned Slurm | guard broken on |
| --- | --- | --- | --- | --- |
| no stops | 78.6 | **25%** (target 50) | 8, by 6.7 at worst | **10**, by up to **2.65** times |
| with stops | 81.2 | **42%** (target 65) | 1, by 1.7 | **9**, by up to 1.90 |
| with stops, no flows seen | 80.4 | 37% | 2, by 2.4 | 10, by up to 2.21 |

The 36 sites of the same kind that we did tune on gave about 31% and 46%.

## The reference site, and the older workloads

| workload | tuned Slurm | no stops | before | with stops | before |
| --- | --- | --- | --- | --- | --- |
| `tallow-blind` | 94.5, 94.9 | **95.5** (95.5 to 95.7) | 96.7 | 97.9 | 98.3 |
| `tallow-mesh` | 97.4, 98.2 | **97.2** (97.0 to 97.3) | | 98.8 | |
| `tallow-mesh-flows` | 94.9, 96.3 | 95.2 (94.6 to 95.6) | | 97.0 | |
| `tallow-mesh-probed` | 97.4, 98.2 | 98.5 (98.4 to 98.6) | | 99.1 | |
| the mean of those four (targets 97.5, 98.8) | | **96.6** | | **98.2** | |
| `tallow-probed` | | **96.1** | 97.2 | 97.7 | 98.7 |
| `tallow-full`, `tallow-pinned` | | 97.9, 98.0 | 98.2, 98.7 | | |
| `narrow` | | **94.7** | 96.6 | | |
| `itp-week` | | 96.4 | 96.4 | 96.7 | 97.4 |
| `theta-blind` | | **75.3** (72.4 to 78.1) | 81.2 | **84.2** | 86.1 |
| `theta-probed` | | **86.6** | 88.8 | **88.8** | 90.0 |

**Five of the older workloads lost more than the one point allowed.** `theta-blind` without stops is now below
best-fit's 79.1. The old planner was tuned on these, and kept two things that the new one dropped: it put wasteful
jobs last, and compared jobs of one size for each hole. Simple forms of both gained nothing on the varied sites.

A decision takes 19 to **37 ms** at the 99th percentile at the reference site (target 20), and over 20 on 2 of the
36 varied sites. Those machines had every core busy. On a quiet one, run alternately on the `tallow-full` preset, the old
planner took 12.2, 11.9 and 11.9 ms, and the new one 17.7, 21.2 and 17.5.

## What limits it

- **Huge jobs that overload their own links**: 2.5 points without stops. The first run of a recipe is a guess,
  under an unknown hash its flows collide by chance, and it cannot be undone.
- **Idle servers**: 2.5 to 2.9 points, much of it a remainder that no waiting job fits.
- **Worth trying next:** real neighbours in the footprints again, kept in the log; a price on each rack's links that
  follows demand, in place of the cap; and patience that grows with the fabric's tightness, since a patience of 4
  in place of 1.5 won back 1 to 2 points on `narrow` and `theta-blind`.
