# The goodput of release 0.3

All runs are of 7ab87fb0, at the usual stride of 8, and 32 under faults. The only later changes of the source are in the store and in `srun`, which no simulation uses.
Some baselines ran at 22aab3e5, with the same policies. [The manual](../docs/results.md) has the means. Pairs are without stops, and with.

| | result | aim |
| --- | --- | --- |
| 36 sites with levers, medians of three seeds | **94.88**, 96.03 | 95.0, 96.0 |
| their smallest lead over tuned Slurm, of all its settings at one seed | -0.94, -0.76 | -1 with stops |
| those that break the guard, and the worst | 3 (1.09), **4** (1.15) | 3 (1.5) |
| the same on 36 held-out sites, one seed | 4 (1.31), 4 (1.15) | 5 (1.5) |
| `tallow-blind` and the three `tallow-mesh`, with levers | **98.23**, **98.85** | 98.6, 99.1 |
| 36 sites without levers, one seed | 93.03, 94.43 | 0.2 below 92.9, 94.4 |
| the four without levers, one seed | 96.78, 98.14 | 0.2 below 96.8, 98.1 |
| loss won back on 16 sites with pods | 67%, 78% | 55%, 72% |
| the one of 12,120 servers | 99.01, 98.96 | 98.0 with stops |
| their smallest lead over an independent simulator's tuned Slurm | -0.53, -0.16 | -1 with stops |
| those that break the guard | 2 (1.69), 1 (1.61) | 3 with stops |
| steering's gain on the three probed ones, seed 0, against the same sites hashed | -0.14, +0.70, +5.18 | -0.5 |
| timing's gain on `narrow`, medians of five seeds | 1.16 | 1 |

Without stops, Slurm with levers is ahead on three of the four large workloads, by up to 0.53. Our tuned Slurm is stronger than the independent simulator's on the 36 sites,
by 0.2 to 0.6. On the four without levers, with stops, it is weaker: 96.30 against 96.91.

With stops, Hocket loses 0.28 of what tuned Slurm loses on pods, 0.53 under faults, 0.60 on the 36 sites and 0.66 on the four. The aim was a half. On the 36,
1.8 points are the limit's own, and without those it is 0.45.

For want of processor time, these were not run: Slurm's settings on the held-out sites and on pods, and any site with its flows unseen.
