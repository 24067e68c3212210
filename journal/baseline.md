# The baseline: commit 2ec0adc

At this commit, timed jobs first ran in the lab from submission to finish: two jobs of three servers,
with loops of 400 and 410 ms, took turns every 412.1 ms and both succeeded. Later versions are
measured against it. It already has the first planner that places by fit, before any tuning.

To repeat the figures: `git checkout 2ec0adc && make setup`, then the commands below.

## The simulator

```sh
hocket simulate WORKLOAD --policy hocket --out OUT    # and --policy best-fit
```

The four reference workloads, seed 0, one run each:

| workload | policy | goodput | occupancy | efficiency | p99 slowdown | mean wait | p99 decision |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `tallow-full` | `hocket` | 95.15% | 98.80% | 96.30% | 1.205 | 3,142 s | 73 ms |
| | `best-fit` | 80.75% | 99.51% | 81.14% | 1.852 | 6,959 s | 5 ms |
| `tallow-pinned` | `hocket` | 98.36% | 99.54% | 98.82% | 1.038 | 2,308 s | 70 ms |
| | `best-fit` | 80.75% | 99.51% | 81.14% | 1.852 | 6,959 s | 5 ms |
| `narrow` | `hocket` | 94.83% | 96.08% | 98.70% | 1.196 | 3,693 s | 531 ms |
| | `best-fit` | 70.60% | 99.09% | 71.25% | 2.087 | 11,937 s | 4 ms |
| `tallow-day` | `hocket` | 88.96% | 89.14% | 99.80% | 1.003 | 0 s | 8 ms |
| | `best-fit` | 86.36% | 91.91% | 93.96% | 1.404 | 91 s | 4 ms |

The decision times are wall time on a machine with more work than cores, so they are too high. To
compare decision times, run both commits alternately on a quiet one, as [we later did](goodput.md#against-the-baseline).
The wait guard was not checked.

## The lab

```sh
bench/run lab
```

Seed 0, 500 loops. Loop times are over their ideal, with every hold counted.

| run | mean_gain | p99_gain | sim_error | timed mean | timed p99 | free mean | free p99 | best-fit mean | first 100 | last 100 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1.227 | 0.866 | 1.7% | 1.057 | 1.816 | 1.297 | 1.573 | 1.287 | 1.137 | 1.046 |
| 2 | 1.215 | 1.088 | 0.4% | 1.047 | 1.384 | 1.273 | 1.505 | 1.267 | 1.051 | 1.046 |

Both ran on four cores of a busy machine, at real-time priority. The first shared those cores with
another run until its first minute of timing was over. The baseline missed the p99 target of 1.26 in
both. It was never run on an idle machine, where it may well do better.
[The lab's results](lab-results.md) have the later figures.
