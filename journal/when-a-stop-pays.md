# When a stop pays

## The problem

A placement was for life. Racks drained for hours for a large job, and a job that turned out to be a
grid stayed laid out as a ring. A stop costs about three minutes of a job's servers, which is under 1%
of a usual job. But stopping merely to make room was known to lose up to 8 points.

## One currency

A stop is a price on the pieces that its job stands in, in the same knapsack as collisions. So nothing
new decides where to make room. What is new is when:

- **For a waiting job,** by the queue's own rule: once the servers that it would fill have stood idle
  for as long as the stops would cost. Only servers that end up filled count, so swapping one job for
  another of the same size never pays.
- **For a running job,** when its measured loss over its expected remaining time exceeds the cost.

A job gives way only to a larger one or a higher priority, so there are no cycles.

## What went wrong

| version | won back on 24 real weeks | guard broken |
| --- | --- | --- |
| no stops, at that time | 25% | 11 |
| stops by cost alone | 41% | 14, once by a factor of 3.6 |
| with the mended shadow, sparing groups that already wait too long | 57% | 2 |

By cost alone, short jobs were stopped for large ones again and again: 4 points went to saving and
loading on one week. Without the rule that spares them, Theta's logs lose 1.8 points more.

One week was 5 points worse with stops than without. They let large all-to-all jobs in early, which
waste 40% wherever they run. Such a job now stops nobody until it is due. That is partly a gain by
postponing, which the guard bounds.

Demanding a gain of 1, 2 or 4 times the cost changed goodput by about a point at most, with no clear best.
We demand 1.5.

Not built: MonkeyTree's exact solver, moving single ranks, and lending draining racks to jobs in order
to stop them later. A job that borrowed kept servers can be stopped like any other.

[The results](results-on-real-logs.md) have the figures, with fast and slow checkpoints.
