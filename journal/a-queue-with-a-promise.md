# A queue with a promise, and no shadow

## The problem

The queue steered by a shadow of the cluster under best-fit. The shadow was lost with the leader, which cost up
to 4 points, and it bounded nothing: an independent check made jobs wait 722 hours where backfill took 4. A
prototype without a shadow made more goodput, but starved jobs too.

## Order apart from packing

The first job gets the start that enforced limits guarantee it, plus the site's maximum delay. Every start
passes one check against that, so packing may be as clever or as wrong as it likes.

- **The check counts servers**, and does not reserve particular ones. A job that could still be running at the
  latest start may take only as many servers as are spare by then. So the placer stays free.
- **Stoppable borrowers do not count as gone.** That would allow more loans, but a user can make a recipe
  unstoppable by failing one save. Only limits that agents enforce count.
- **Without limits** there is no time to promise. We did not want Slurm's stand-in of a month or a year. Instead
  an overdue job drains the servers that have the fewest unlimited jobs, and no more of those join them.
- **What a job has earned is in the log**, so a new leader or a refused start costs it nothing.

[An independent attack](breaking-the-latest-start.md) found seven holes in the first version.

| maximum delay | goodput, no stops | with stops | sites that break the guard, of 36 |
| --- | --- | --- | --- |
| 1 hour | 90.6 | 93.5 | 17, 14 |
| 12 hours | 92.8 | 94.3 | 4, 7 |
| 48 hours | 92.8 | 94.0 | 4, 8 |

The middle row is a median of 3 seeds, the others one. So the default costs nothing that we can measure there.
On our own, more network-bound sites, an earlier commit made 0.6 more with no promise at all. A short delay is
worse for waits too, since the cluster is always draining for somebody.

A job that came over four delays after the first could at first not put it off at all. That cost 0.3 point and
broke the guard more often, so it is eight now.

## Packing

We began from the prototype's rules, and tried these on top, by [random settings and a fit](planning-from-matrices.md).
They are in c26fc38 and b588b36. The last column is a measure of how far sites are over the guard; lower is better,
and under 0.6 is noise.

| rule | goodput, no stops | guard | kept |
| --- | --- | --- | --- |
| a larger bonus for filling the idle servers | +0.35, +0.22 | +0.3, +0.1 | yes |
| counting the head's delay four times in a loan | -0.14, 0 | -1.6, -0.4 | yes |
| choosing jobs so that the rest of the hole can be filled (subset sum) | -0.27 | +0.8 | no |
| efficient jobs first | +0.18, +0.02 | +1.1, +0.1 | no |
| holding servers only for a job that has waited longer than most | -0.03 | -0.6 | no |
| the best-suited of several jobs of one size | +0.04, +0.01 | +0.5, +0.4 | no |
| patience in proportion to the wait so far | -0.02 | 0 | no |
| backfill by age and not by size | -0.14 | 0 (-0.9 with stops) | no |
| holding for three jobs at once | 0 | +0.5 | no |
| keeping small jobs out of large holes | -0.1 | +0.1 | no |
| a stopped job goes first (with stops) | -0.04 | -0.3 | no |
| stopping jobs of the same size (with stops) | -0.5 | | no |

## What we learned

- **The optimum is flat.** Idle servers and collisions trade almost one for one, so no rule moved goodput by
  more than a third of a point. The good side is that [halving or doubling](the-planners-numbers.md) any
  number hardly matters.
- **We expected subset sums to win on sites of large jobs, and they lost.** Much of what is idle there is a
  remainder: 150 servers hold nine jobs of 16, whatever the order.
- **Goodput and the guard trade.** Earlier settings made 92.7 to 93.0 without stops, but broke the guard on 6
  sites, and on 13 with stops. Weighting small sizes more, and a larger `PER_JOB`, made that 4 and 7 for about 0.1 point.
- **The guard does not hold by construction**, and nothing here imitates it. What breaks it is middle-sized jobs
  that best-fit would have backfilled at once, and all-to-all jobs that wait for a good place.
- At the reference site small jobs hardly wait, so none is left to fill the fragments, and 2% stands idle.
