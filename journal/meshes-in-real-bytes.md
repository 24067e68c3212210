# Meshes in real bytes

The planner was rewritten to work from traffic matrices, and judged in the simulator. These runs ask
whether that holds for real processes on the kernel's ECMP. All were on 8 cores of one busy machine.
Knowing a job's traffic and placing it met their targets. Timing by rack, the lead over `switches`, and
the agreement with the simulator did not.

## `bench/run mesh`

Real PyTorch jobs, 8 flows a pair, the agents' sockets off, and nothing declared. The layers wait in
place of an accelerator. Seed 3 ran at 3120142 with all parts at once, and the others at about 8fb233d.

| seed | 0 | 1 | 2 | 3 | target |
| --- | --- | --- | --- | --- | --- |
| `matrix_right` | 0.958 | 0.992 | not run | 0.991 | 0.9 |
| `placed_gain` | 1.59 | 1.52 | not run | 1.40 | 1.2 |
| `timed_gain` | 1.06 | (1.10) | **1.04** | **1.03** | 1.05 |

**Placing.** The HSDP job's step fell from about 1,400 ms in its first run to 900 to 980 in its second.
`best-fit` stayed at 1,370 to 1,430. The pipeline was placed well from its first run, by the luck of the
planner's prior, so it shows a gain over `best-fit` but no learning.

**Timing misses more often than not.** Seed 1 is not to be believed: in one free spell every job lost
about 9 s, apparently to a stall of the machine. Without that spell it is 1.04. Such steps are now left
out. Each run has two groups of three jobs. The five groups that stayed wholly timed gained about 1.04 to
1.09. The other three gained next to nothing:

- Twice, one job had poor luck with the hash, and so a loop 4% longer than its neighbours'. The planner
  left it free, or all three.
- Once, jitter was 3 to 4% beside the other labs. The jobs missed turns, and were set free.

Spells of 45 steps gave 1.04 with a planner that timed nothing, as the jobs' phases drifted past each
other. The spells above had 75 to 120 steps, so single runs may still be off by a point or two.

**A wrong guess: the lab's servers need no limit.** Emulated jobs pace themselves, so only links were
limited. PyTorch sends as fast as it can. A job's burst then depended on how its 8 flows fell on the 2
spines, and took 180 to 330 ms for jobs of nearly one size. Loops differed by 12 to 20%, and little was
timed. On a real site the network card is the limit for a job that is alone, so the benchmark now holds each
server to the cluster file's rate. That change, and the placing scene's heavy groups of two, were made
before the runs above.

**The timed jobs are DDP, not HSDP.** Gloo gives each collective to one of a pair's connections, and on
processors FSDP waits for each. So it has one flow at a time, however many connections are open. DDP with
16 buckets keeps all 8 busy.

## `bench/run stream`: two misses

Five streams of mesh jobs with 4 flows a pair, each measured for 6 minutes after a warm-up of 2. Five labs
ran at once, and kept the cores 70% busy. `switches` ran at 2bb1bb4, and `hocket` at 3120142. Goodput, with
the simulator's median of 5 in brackets:

| seed | 0 | 1 | 2 | 3 | 4 | median |
| --- | --- | --- | --- | --- | --- | --- |
| `hocket` | 0.865 (0.892) | 0.879 (0.920) | 0.918 (0.909) | 0.867 (0.913) | 0.791 (0.850) | |
| `switches` | 0.875 (0.877) | 0.948 (0.900) | 0.968 (0.925) | 0.855 (0.923) | 0.838 (0.861) | |
| `switches_gain` | 0.988 | 0.927 | 0.949 | 1.014 | 0.944 | **0.949**, for a target above 1 |
| `sim_error` | 0.028 | 0.042 | 0.009 | 0.046 | 0.059 | **0.042**, for a target of 0.03 |

**Hocket is behind `switches` in the simulator too,** by less: 0.913 against 0.925 over 20 other streams,
with `best-fit` at 0.907. It leaves 7% of these 42 servers idle, against 5%, to win 1.2 points of
efficiency. The network is too easy here for that to pay. Two checks with a slightly earlier planner:

| 20 simulated streams | `hocket` | `switches` | `best-fit` |
| --- | --- | --- | --- |
| as in the benchmark | 0.916 | 0.925 | 0.907 |
| jobs at their real length, and not 60 times shorter | 0.919 | 0.917 | 0.916 |
| links 1.5 times thinner | 0.872 | 0.862 | 0.817 |

The benchmark's links were left as they were.

**The simulator's error has two parts.** Packing is chaotic: a job that ends a second later changes who
starts next, and under `switches` the lab was up to 5 points above the simulator and 7 below. Longer runs
should lessen that. But Hocket's efficiency was also lower in the lab in every stream, by 0.9 to 3.6
points, and the cause is not known. Busy cores may be part of it. With five labs on 6 cores, `switches` fell
6 to 14 points below the simulator, while one short run with 3 cores to itself matched its efficiency to
0.1. So give each lab two cores, as the benchmark does when left to itself.

**After [the planner was mended](mending-the-planner.md)** (01db290), at the full 13 minutes and with two cores for each lab:

| seed | 0 | 1 | 2 | 3 | 4 | median |
| --- | --- | --- | --- | --- | --- | --- |
| `hocket` | 0.935 (0.930) | 0.962 (0.942) | 0.934 (0.946) | 0.918 (0.936) | 0.922 (0.925) | |
| `switches` | 0.867 (0.864) | 0.873 (0.892) | 0.931 (0.910) | 0.933 (0.928) | 0.953 (0.913) | |
| `switches_gain` | 1.078 | 1.102 | 1.004 | 0.985 | 0.967 | 1.004 |
| `sim_error` | 0.005 | 0.021 | 0.012 | 0.017 | 0.003 | 0.012 |

Both targets are met, the first only just. The rule for small jobs was found on simulated streams of this kind, with other seeds,
and here it always applies, since no job waits 15 minutes. At real lengths the simulator gives 0.931 against 0.916.
`bench/run mesh` at that commit, with two new seeds: `matrix_right` 0.98 and 0.99, `placed_gain` 1.53 and 1.69, and `timed_gain`
1.05 and **1.01**.

**A bug that this found.** The first stream had an efficiency of 1.01. TCP's pacing lets the last steps of
a slow flow out together, so an emulated burst of many flows ended early. It now lasts at least its length.

## `bench/run ecmp`, with meshes

`patterns_right` is now the share of jobs whose measured matrix has 95% of its bytes where the true one
does, within 30 loops. The jobs include a tree, a pipeline and experts. It and `paths_right` were 1.0 in
three runs, and `steered_gain` was 1.62 in one. `loop_error` was 0.004, **0.11 and 0.16**, where the earlier
planner had 0.009 at worst with other jobs. In the one that was looked into, a job with no gate was slowed
by its links in every loop, and its unhindered loop was learned as too long.

We later suspected the rarer reports, which was wrong: a job reports every 2 s while it is learned. In eight
more runs the one miss, 0.059, was a grid with three of its own flows hashed to one link. No burst of it took under
578 ms, and the benchmark expected 441, which nothing could have seen. `loop_error` keeps its meaning, and
`loop_error_in_place` counts no burst as shorter than the job's own flows allow. They are equal for all other jobs.

That is not the only cause. In 13 runs on a crowded machine, even `loop_error_in_place` was over 0.02 in 3, and at worst
**0.031**. Twice a ring that often met another job had its burst of 451 ms learned as 471 and 475. Once a burst of
49 ms, which is under three samples, was learned as 30. Neither has been fixed.

At ffdbe3a, with the tests running beside it, four new seeds gave a `loop_error` of 0.007, 0.014, **0.036** and **0.020**, and
`patterns_right` of **0.83** (one job of six, not looked into) and three times 1.0. The one whole run had `steered_gain` 1.43, `timed_gain` 1.11 and
`worst_gain` 0.99, and an agent took 53 MiB and 1.7% of a core.
