# Leftovers that every job refuses

## The problem

With no flows seen, `nvl72-theta` idled 6.9% of the time, and was 3.6 points behind tuned Slurm. With flows seen it was ahead.

For 5.1 of those points, enough servers were idle for the head, but not in whole segments, and most were not held for it. A job with segments of 16
leaves 2 servers of a rack of 18. At one moment 28 racks had such a pair, and 16 waiting jobs with segments of 2 had each refused them. A job whose
matrix is known takes those pairs, since its heavy groups stay inside them. One whose matrix is a guess fears the scatter. Only a job that has been the head
grows less particular with time, and the others accept 1% for ever.

## What was tried

One seed, a stride of 32, and but for the first row a report every 3 minutes. Two runs of one site differ by up to a point.

| goodput on `nvl72-theta`, with stops | flows unseen | seen |
| --- | --- | --- |
| as it was | 92.6 | 96.6 (at a stride of 8) |
| a stranded server priced at 0.3, not 0.1 | 92.5 | 96.7 |
| at 0.8 | 93.7 | 96.9 |
| every job accepts 0.3 of the time that the servers have stood idle | 94.2 | |
| 0.5 | | 96.4 |
| **all of that time, up to half of its own run** | 94.4 | |
| 1.5 times | 94.9 | |

We had expected the price to be the cure. It helps only at eight times its value, and an earlier trial of 0.3 had cost one site 1.6.

The rule that we kept is the head's own patience, counted for the servers and not for the job: it pays to lose as much by a poor place as waiting has already lost.
It needs no factor. Servers count as idle only while the queue is larger than the room, and a new planner starts their count again.

## Elsewhere

Paired runs with levers, and the same short cuts:

| | sites | gain | the largest changes | mean wait |
| --- | --- | --- | --- | --- |
| no stops | 23 | +0.18 ± 0.20 | +4.2, +0.8 and -0.9 | -3% |
| stops | 10 | -0.05 ± 0.22 | +0.8 and -1.6 | +2% |

Our time limit cut the second batch short, before the guard was worked out. The whole of the first gain is one week of Theta, whose idleness fell from 8.1% to 5.2%. So this is insurance
against a rare standstill, and no gain on the usual site.

The blind site is still about 2 points behind tuned Slurm. Treating a job's segment as evidence of its heavy groups was not tried: on this site only
40% of the work has its innermost group inside a segment.
