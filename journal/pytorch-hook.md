# The PyTorch hook, and what timing gains with it

## Where to hold

DistributedDataParallel sends gradients in buckets while the backward pass still runs. The hook
could gather them all and send one compact burst, or hold only the first. Gathering gives a shorter
arc, but takes the overlap away from every job, timed or not. So the first is held, and the burst
lasts until the last is done. Gathering was not built, and the two were not measured against each
other.

The hook multiplies by 1/n, as PyTorch does with no hook. Dividing by n, as the stock hook does,
fails the test that compares gradients bit for bit on three ranks.

## The benchmark

`bench/run torch`: two copies of examples/train.py, two ranks each, across one 100 Mbit/s link, with
no declared profile. The target is a mean step 1.1 times shorter when timed. **It was missed.**

Four runs of 250 steps, side by side on an otherwise idle machine of 32 virtual cores, at 7e81791:

| seed | free, ms | timed, ms | `mean_gain` | `p99_gain` | learned jitter |
| --- | --- | --- | --- | --- | --- |
| 0 | 517 | 480 | 1.078 | 0.84 | 10.4%, 4.0% |
| 1 | 509 | 476 | 1.068 | 0.91 | 10.7%, 9.7% |
| 2 | 494 | 460 | 1.075 | 1.00 | 10.1%, 9.8% |
| 3 | 503 | 463 | 1.088 | 0.98 | 9.9%, 9.4% |

Learning worked. Each time the planner found loops of 399 to 442 ms with bursts of 40 to 45%, and
gave both jobs one period. But with a jitter of 10% that period was 5 to 8% longer than the slower
loop, and the jobs still skipped turns, which is why the tail is no better.

The jitter is in the compute. Sixteen ranks multiplied matrices at once on virtual cores, which may
share real ones. On a busy machine the same step, alone on its own cores and with no network, wandered
from 161 to 305 ms. There timing lost: 0.955 in a run of 100 steps. The job was not padded
with sleep to steady it, since its point is to be real.

I expected one run at a time to have less jitter and more gain. Three runs of 250 steps, each alone
on an idle machine of 32 virtual cores, at 9af3d1f:

| seed | free, ms | timed, ms | `mean_gain` | `p99_gain` | learned jitter |
| --- | --- | --- | --- | --- | --- |
| 0 | 505 | 440 | 1.148 | 0.93 | 3.0%, 8.4% |
| 1 | 501 | 466 | 1.076 | 0.85 | 7.8%, 9.6% |
| 2 | 515 | 495 | 1.041 | 0.84 | 16.6%, 14.8% |

**The target is still missed.** One run of the three reached it, and the median, 1.076, is the same
as side by side. The tail was worse with timing in all three. So my guess was wrong: the other runs
were not the main source of jitter. The gain does fall as the jitter rises, but three runs, with
different batches, do not show that this is the cause.

## What went wrong first

The first runs were on a machine with twice as much work as cores. They gave 1.14, 0.81 and 0.91,
with both jobs ending on free plans: noise. The 1.14 came from a run in which neither was ever timed.

Then, even alone, a step took about 380, 590 or 800 ms. Steps of 210 ms point to TCP's timeout, and
the counters showed 17 of them in 20 steps. The cause was in the lab's network: see
[lab-network.md](lab-network.md). After the fix there were none.
