# The PyTorch hook, and what timing gains with it

The communication hook of this page has since been replaced: see
[watching-the-backward-pass.md](watching-the-backward-pass.md).

The hook has since lost its collective, and the gate has a better rule: see [gate-rule.md](gate-rule.md).

## Where to hold

DistributedDataParallel sends gradients in buckets while the backward pass still runs. The hook
could gather them all and send one compact burst, or hold only the first. Gathering gives a shorter
arc, but takes the overlap away. So the first is held, and the burst lasts until the last is done.

Gathering, for timed jobs only, was built later (eb892bb). In two pairs of runs side by side on a
busy machine it gave a `mean_gain` of 0.96 and 0.94, against 1.01 and 1.03. Much of that gap may be
the machine. But there was nothing to win: the example's burst already takes 182 ms, of which its
bytes need 178. So it was removed.

The hook multiplies by 1/n, as PyTorch does with no hook. Dividing by n, as the stock hook does,
fails the test that compares gradients bit for bit on three ranks.

## The benchmark, as it first was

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

## Where the gain goes

I traced every step of every rank in two more runs (1.05 and 1.01, on a busy machine).

- A burst with no rival is steady: 183 ms, give or take 3. Compute is not. The slower rank's varied
  by about 55 ms in a loop of 450, in slow spells of several steps that can double it.
- Timing does keep bursts apart. They overlapped by 20 to 25 ms a step, against 75 to 140 when free.
  Holds then gave back 41 to 58 ms a step, in padding and skipped turns.
- Ranks often disagree about a skip, but that costs nothing. The job goes when its last rank does.
- The benchmark had faults. Its bursts were about 41% of a loop, not 45%, because the trial took a
  rank's wait for its peer as network time. And compute was 17 to 31 ms slower in the free arm, which
  came second: that flattered timing. Now the arms go timed, free, free, timed.

Then I replayed those compute times on a model of the link, with the real planner, and with the
jitter scaled down. "Best grid" is the best fixed period, shift and slip, chosen with hindsight.
Gains with bursts of 45%, from the first trace:

| jitter, of the loop | no loss at all | best grid | the planner, learning included |
| --- | --- | --- | --- |
| 11% | 1.20 | 1.056 | 1.040 |
| 6% | 1.20 | 1.111 | 1.091 |
| 3% | 1.20 | 1.143 | 1.126 |

So the planner is within 2 points of any grid, and the rest is jitter. **A gain of 1.1 needs a jitter
under about 5%.** The burst's share matters as much. At about 5% jitter the replayed planner gains
1.04 with bursts of 35%, 1.09 with 45%, 1.12 with 50%, 1.14 with 55% and 1.10 with 60%.

## Other rules and learners, in the replay

None of these was built into Hocket. For the rules, each figure is the best with hindsight, on the
two traces at their full jitter.

| rule | mean gain | p99 gain |
| --- | --- | --- |
| as it is | 1.054, 1.051 | 0.83, 0.85 |
| go late, up to 70% of a period | 1.026, 1.027 | 0.96, 0.98 |
| forgive one late loop | 1.051, 1.052 | 0.84, 0.85 |
| skip only after a collision | 1.070, 1.059 | 0.93, 0.91 |
| the later of two colliding jobs gives way | 1.066, 1.092 | 0.96, 0.98 |

The last two do better, but neither reaches 1.1. They change what a plan means, and the last needs
to know who began first, which a gate cannot see.

I expected the learner to be at fault, and tried 13 changes to it: more or less padding, shorter
memory, quicker or slower to change its mind, no setting aside of stalls. None gained more than 0.7
points. Nor did a floor under the slip, or keeping the next turn in place when the period changes.

**The tail stays worse.** A skipped turn is longer than any collision, so the 99th percentile gains
only while under 1% of loops skip. At 6% jitter, the grid with the best tail (1.30) has a mean gain
of only 1.04 to 1.06.

## The ranks now meet before the gate

The traces showed one real fault. Only a job's first server reports. When another is slower, the
first waits for it inside the burst, and the planner takes that for a collision or a long burst. It
plans a period that the job cannot keep, and goes on replanning.

Now the hook sums one number across the ranks before the gate (0f162b8). The wait counts as compute,
and the burst is all network. It costs one small collective a step, timed or not, which I did not
measure by itself. Three pairs of runs of 240 steps, side by side on a busy machine, with the second
rank of each job given a quarter more work:

| | `mean_gain` | plan versions by the end |
| --- | --- | --- |
| without meeting | 1.008, 0.984, 0.993 | 12 to 14 |
| meeting | 1.079, 1.027, 1.088 | 5 to 6 |

With equal ranks the replay shows no change in the mean, and 15 to 30% fewer skips. A job that
calls the gate by itself still has the fault, unless its ranks meet first too.

## Steadier processors

The example's compute with no network, 18 processes for each setting, on an idle virtual machine:

| setting | mean deviation, of the compute |
| --- | --- |
| as it was | 12.3% |
| a core of its own | 11.8% |
| memory kept from step to step | 10.8% |
| a core of its own, kept awake by a loop of the lowest priority | 8.3% |

The benchmark now does all three, in both arms. The rest of the jitter comes from outside the
virtual machine.

## The benchmark now

Fresh seeds, 400 steps in each arm, at 5748e7a. Five runs at a time shared 32 virtual cores: four of
these, and one of the old benchmark and hook (44cda09, 350 steps).

| seed | 100 | 101 | 102 | 103 | 104 | 105 |
| --- | --- | --- | --- | --- | --- | --- |
| `mean_gain`, bursts of 45% | 1.078 | 1.101 | 1.068 | 1.087 | 1.036 | 0.991 |
| `mean_gain`, `--burst-share 0.5` | 1.072 | 1.093 | 1.105 | 1.113 | 1.035 | 1.063 |
| `mean_gain`, old | 1.029 | | 1.086 | | 1.074 | |
| `p99_gain`, bursts of 45% | 0.84 | 0.87 | 0.81 | 0.83 | 0.77 | 0.81 |
| `p99_gain`, `--burst-share 0.5` | 0.86 | 0.85 | 0.81 | 0.83 | 0.80 | 0.79 |
| `p99_gain`, old | 0.84 | | 0.86 | | 0.85 | |

Three more, each alone on an idle machine, with 240 steps in each arm (seeds 110 to 112), gave a
`mean_gain` of 1.083, 1.043 and 1.100, and a `p99_gain` of 1.09, 0.79 and 0.75.

**The target is missed, and these runs show no gain over the old ones.** The median of the nine at
45% is 1.078, and two reached 1.1. Compute moved by up to a quarter between the spells of one run.
On another, busy machine, two runs before the ranks met gave 1.137, and 1.128 with bursts of 55%.
The example and its 45% are unchanged.

Five more seeds, each alone on another kind of virtual machine, gave 1.094, 1.083, 1.073, 1.062 and
1.110, with a `p99_gain` of 0.85, 0.83, 1.10, 0.82 and 0.81 (ed39290, 250 steps). The one that reached
1.1 was the one whose learned jitter stayed under 4%.

## What went wrong first

The first runs were on a machine with twice as much work as cores. They gave 1.14, 0.81 and 0.91,
with both jobs ending on free plans: noise. The 1.14 came from a run in which neither was ever timed.

Then, even alone, a step took about 380, 590 or 800 ms. Steps of 210 ms point to TCP's timeout, and
the counters showed 17 of them in 20 steps. The cause was in the lab's network: see
[lab-network.md](lab-network.md). After the fix there were none.
