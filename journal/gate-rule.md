# A skipped turn, no worse than a collision

## The problem

With real PyTorch the 99th percentile step was about 20% longer timed than free
([pytorch-hook.md](pytorch-hook.md)). A skip costs a whole period, in a loop that was slow already. A
collision costs a burst at most, and 3 to 6% of loops skip.

## The rules that were tried

A replay of two jobs on one link, with bursts of 45% and compute times traced from
examples/train.py, scaled to a jitter of 7%. Each rule got its best padding, slip and shift with
hindsight. The gains are free over timed.

| rule | best mean gain | its p99 gain | best mean gain with a p99 gain of 0.96 |
| --- | --- | --- | --- |
| plain: skip at once | 1.115 | 0.83 | 1.078 |
| skip after a burst that ended late | 1.113 | 0.86 | 1.079 |
| **the same, with the wait split over two loops** | 1.113 | 0.98 | 1.113 |
| priority by time: a burst in its turn has the right of way | 1.126 | 0.97 | 1.126 |
| priority for the burst that began first | 1.147 | 1.12 | 1.147 |

Two more were tried only on made-up jitter, where plain gave 1.113, 0.82 and 1.087. A cap on each hold
gave 1.111, 0.85 and 1.087. Letting the grid float after a collision gave 1.097, 0.76 and 1.092.

**Splitting the wait wins no time.** The bursts go when they would have gone. It makes two steps of
1.5 periods out of one of 2, which is what a collision does to a step. It is judged when the burst
ends, which is the same moment on every server, so they no longer disagree about skips.

**Priority by time is 1.3 points better, and was not built.** The replay assumes strict priority on
the link. A site would have to give two classes of its switches to it, and a RoCE connection's class
is set when it opens, so it cannot change from burst to burst. It would serve TCP jobs alone. It has not
met real bytes. For a fabric where it can be had, priority for the earlier burst is the one to try: it
is better still, and needs no grid.

## With the real planner

The same replay with the real learner and planner, 400 loops, learning included. The mean of the mean
gains and the median of the p99 gains, over 24 seeds for the plain rule and 96 for the other:

| jitter | plain | split, with the [budget](gate-budget.md) |
| --- | --- | --- |
| 7%, made up | 1.080, 0.85 | 1.079, 0.97 |
| 7%, traced | 1.094, 0.81 | 1.085, 0.95 |
| 11%, traced | 1.068, 0.83 | 1.051, 0.95 |

So under heavy jitter the better tail and the budget cost a point or two of the mean.

What helped a little: a new period now leaves the next turn where it was (0.2 points). What did not:
coming back early from a skip, which lost 0.3 to 2 points and did nothing for the tail; and nine changes
to the learner, though its bursts are visibly too long after a collision. One of those was kept, since
it saves a quarter of all new plans in the simulator: loops with skips or free spells are no longer
taken to have met nobody.

## With real PyTorch

`bench/run torch`, old and new side by side on an otherwise idle machine, five cores each:

| seed | 200 | 201 | 202 |
| --- | --- | --- | --- |
| 140f085: `mean_gain`, `p99_gain` | 1.085, 0.84 | 1.095, 0.93 | 1.114, 0.86 |
| 4fc07e7 | 1.106, 1.01 | 1.098, 0.96 | 1.100, 0.92 |

The mean is the same, and the tail is better in all three. At 4fc07e7 a job could be 47% of a period
late and still go. It is now 70%, which in the replay gives the tail 0.01 for 0.002 of the mean.

Five fresh seeds at 77ec1d8, side by side in the same way:

| seed | 210 | 211 | 212 | 213 | 214 | median |
| --- | --- | --- | --- | --- | --- | --- |
| `mean_gain` | 1.097 | 1.086 | 1.091 | 1.077 | 1.047 | 1.086 |
| `p99_gain` | 0.961 | 0.944 | 0.985 | 0.990 | 0.810 | 0.961 |

The targets of 1.08 and 0.95 are met, narrowly, and two runs miss each. **One run on a busy machine
lost:** 0.965 and 0.845.

## The slowest server

The hook's extra collective is gone. Instead every server, and each of its processes, reports each
loop, and the replicas take the longest compute and the shortest burst. I first meant to send means
and take the slowest server's. But when servers take turns at being slow the job is slower than any of
them: by half a deviation with two servers, and two deviations with 32. Merging costs a replica 5 µs a
report.

## Bursts that overlap the backward pass

The planner already divided bytes by the span, so jobs with a mostly idle link had no clash and were
left alone. But it took a burst for unable to catch up, and so would not time long spans. Now an
overlapped burst makes up for a meeting at its start, and a period must hold both jobs' time on the
wire. Simulated pairs with loops 4% apart, undeclared and started together; the mean loop's excess:

| span | on the wire | free | timed, before | timed, now |
| --- | --- | --- | --- | --- |
| 55 to 89% | 24% | 0.7% | 0.7% | 0.7% |
| 55% | 35% | 10.3% | 10.2% | 6.8% |
| 55% | 45% | 20.4% | 12.1% | 7.0% |
| 55% | 55% | 29.7% | 12.0% | 13.9% |
| 70% | 45% | 15.0% | 15.0% | 15.0% |
| 70% | 55% | 28.2% | 28.2% | 24.5% |
| 89% | 65% | 32.0% | 32.0% | 32.0% |

Much is still left. For equal loops with the span of 70% and 55% on the wire, the best fixed grid loses
12.5%, and the planner picks one of 16% when it is told the truth. But long spans that start together
always meet, so the unhindered span is never seen, and the learner takes a stretched one for it.
