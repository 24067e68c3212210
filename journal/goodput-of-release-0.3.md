# The goodput of release 0.3

All runs are of 7ab87fb0, at the usual stride of 8, and 32 under faults. The only later changes of the source are in the store and in `srun`, which no simulation uses.
Some baselines ran at 22aab3e5, with the same policies. The means are [below](#the-means). Pairs are without stops, and with.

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

## The means

The manual gave this table until 0.5. Rows 1, 3 and 6 are medians of three seeds, the last row has four seeds, and the rest have one.
The row with pods has an independent simulator's tuned Slurm, and three prices were chosen on those sites.

| site | best-fit | tuned Slurm (with stops) | Hocket | with stops |
| --- | --- | --- | --- | --- |
| four workloads on 3,000 servers behind 4 to 1 links | 84.3% | 98.2% (98.3%) | 98.2% | 98.9% |
| the same without levers | 84.3% | 96.1% (96.3%) | 96.8% | 98.1% |
| 36 varied sites, tuned on | 86.7% | 92.8% (93.4%) | 94.9% | 96.0% |
| the same without levers | 86.7% | 89.4% (90.1%) | 93.0% | 94.4% |
| 36 others, never tuned on | 74.8% | not run | 82.9% | 84.8% |
| 16 sites with pods, without levers | 91.1% | 93.4% (93.4%) | 97.3% | 98.1% |
| 3,000 servers under faults, with four huge jobs, without levers | 88.4% | 88.4% | | 93.9% |

It also gave these figures in real bytes, which were measured at various commits.

| what | result | command |
| --- | --- | --- |
| PyTorch jobs that report their traffic, with flows unseen | a recipe's second run is 1.5 to 1.7 times faster than under best-fit, and turns gain 1.01 to 1.05 | `bench/run mesh` |
| PyTorch jobs on pods with a thin core | knowing the pods gains 1.3 to 1.4 in an order of arrival chosen to show it, as it does for best-fit; turns on a core link gain 1.07 if compute times differ by 3 to 6%, and equal jobs can lose | `bench/run pods` |
| a stream of jobs on 42 servers, nothing declared | without levers, goodput 92 to 96%, against 87 to 95% for Slurm's `--switches`, which was ahead in 2 of 5 runs; the simulator was within 2.1 points, and with them 0.5 to 4.0 in three runs | `bench/run stream` |
| jobs that must share links on the kernel's ECMP | choosing spines makes the mean loop 1.3 to 1.6 times shorter, and timing 1.03 to 1.11 | `bench/run ecmp` |
| two real PyTorch jobs | timed, the mean step is 1.05 to 1.10 times shorter (median 1.09), and the 99th percentile about 4% longer (23% at worst) | `bench/run torch` |
