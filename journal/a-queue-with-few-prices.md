# A queue that needs few prices

## The problem

The first queue weighed everything with 25 prices, found by a search over our own generated workloads.
Told nothing, it made about 94.5% at the reference site. On a real week of GPU jobs it lost to best-fit
and broke the guard, because small jobs were held to a bar that was meant for jobs that span racks. We
wanted rules that say what they guarantee, and prices that follow from the fabric.

Figures are goodput in percent. Most comparisons are random factorial designs of 200 to 900 runs, fitted
by regression, with a standard error of about 0.1 on generated sites and 0.4 on Theta's logs. The weeks
made from real logs were split: 24 to tune on, and 16 held back.

## The rule

A job that fits in one rack always may start. One that would be spread further than on an empty
cluster waits until its servers have stood idle for a multiple of the excess. This is the ski-rental
rule, so what waiting costs is bounded by what it could save. Where links never fill, the excess is zero
and nothing waits.

What a fragment costs later jobs is not set. It is what a piece of the usual job would lose beside a
sample of the racks seen lately, so it is nothing on a fabric that does not matter.

## The road

| step | `tallow-blind` | `narrow` | `theta-blind` |
| --- | --- | --- | --- |
| best-fit | 81.7 | 69.2 | 75.8 |
| the rule alone, with a mistake that made every job due | 86.1 | 76.0 | 68.9 |
| that mended, and only good pieces kept for a due job | 95.0 | 93.8 | 79.5 |
| a price for each piece as a future hole, and for ending apart | 96.0 | 95.7 | 81.5 |
| neighbours sampled over time; one spare fragment for each rack's worth | 96.4 | 96.4 | 81.9 |
| collisions that timing cannot remove count three times | 96.7 | 96.6 | 82.3 |

The first row cost us several wrong guesses. A division of zero by zero made the shadow end every
job at once, so every large job looked hours overdue and took whatever there was. We tuned around it
before a table of who was due, and for how long, showed it.

Judging by the racks of the moment failed on a site of six racks. While no job happened to span racks,
spreading one thinly looked free, and the next one collided with it: 3.3 points, against best-fit's 0.5.

The last row changed little above, but on 12 generated thin sites it was worth 0.5 to 0.7, and it is
what brought timing's share of the loss back over a third. We have no good account of why the true
price of a collision is too low. It costs Theta's logs a little, so jobs that can be moved are spared it.

## What did not work

| idea | effect | commit |
| --- | --- | --- |
| keeping servers for large jobs before they are due | -0.5 to -1.9 | c35a2a9 |
| keeping servers for three due jobs at once | none | c35a2a9 |
| accepting whatever jobs of that size have lately accepted | -1 to -4: it drifts upward | c35a2a9 |
| learning how long holes of each size stay idle, and pricing them so | -0.8 to +0.2 | c35a2a9 |
| choosing among sizes by cost, not largest first | -0.3 to +0.7, none overall | c35a2a9 |
| making jobs that fit in a rack wait for an exact hole | -0.4 to +0.1 | c35a2a9, e9a5444 |
| prices for servers stranded behind full links, and for sharing a taken link | none | d4f78ee |
| starting the least work first among jobs that are due | none | f70d2c5 |
| a reward for filling a hole larger than the price of a piece | -3: jobs scatter to collect it | |

The learned price of a hole was the one that we most wanted to work. It lowered idle time on Theta's
logs by a point, and raised collisions by more.

## How few?

Not as few as we hoped. Of the numbers that were chosen by looking at results, placement has five
(`LATER`, `HOLE`, `MISALIGNMENT`, `MOST_FOOTPRINT`, `FEAR`), waiting has five (`PATIENCE`, `OVERDUE`,
`LATE`, `HOLD`, `DELAY`), the guard has five and stops have one. They are round, and most are flat:
halving or doubling one moves goodput by about half a point or less, and by up to two on Theta's logs. The rest are bounds on effort, and
thresholds that were not searched. The untimed planner no longer has prices of its own.

[The results](results-on-real-logs.md) have the figures reached, and what limits them.
