# Fair share

One user's job waited behind another's twenty: ten hours, in a test on two servers. We wanted each backlogged tenant
within 5 points of its share, for at most 1 point of goodput, and with the latest start kept by construction.

## Where usage is kept

In the state machine, as one record for each pool, tenant and user. The planner could have added it up from jobs, but
finished jobs are forgotten, and a new leader would have had another order. Every 5 s of uptime the records are decayed and
the planner is given the whole table, which is also what a new one is briefed with. That takes a replica 0.4 ms for 500 users.
A start or an end notes how far into the interval it came, so short jobs are charged exactly. A submission touches nothing.

## What makes packing fair

We expected that the order would do most of it. It does nothing, since packing may pass the first job for 12 hours.
These are points, on eight sites where everybody is backlogged, one run each. *User* is the worst user's distance from an equal
part of their own tenant's usage, which is stricter than the figure in the documents. The last column is the cost on four ordinary sites.

| design | worst tenant | user | cost | ordinary |
| --- | --- | --- | --- | --- |
| no fair share | 27.7 | 52 | | |
| the order alone | | | | 0.8 |
| and age counts only between one user's jobs | 41.9 | 46 | -0.2 | |
| and claims fall with usage, by the power 30 | 9.5 | 60 | 1.8 | |
| and who holds 1.1 times their share gives way | 1.7 | 18 | 2.4 | 4.7 |
| that, but only to a job that has been next for 2 hours | 6.1 | 57 | 3.5 | 4.3 |
| that at once, with the power 8 | 1.8 | 22 | 2.3 | 4.5 |
| with the power 30, and a share includes what others do not want | | | | 3.3 |
| the same with the power 3, and 1.3 times | 4.6 | 40 | 1.8 | 3.2 |
| **the same with the power 10, and 1.2 times** | 2.2 | 20 | 1.9 | |

Claims alone failed because small jobs need none. They borrow held servers and fill holes, and give them back one at a time. One
user with small jobs took 14% of a site while two others in the tenant had 0.5% each: the tenant had its share, so
their larger jobs were never the head. Hence the rule that a user who holds too much gives way.

**We missed the target for goodput:** 2.0 points on unseen sites. We first blamed the steep claims, but a power of 3 cost nearly as much
as 30. Weakening only the claims of those above the mean did not help, and nor did merely denying them their age. Most of it
is what fairness means. A site that has more work than it can do looks good by never starting the large jobs that its network
carries badly. Counting each size of job at the efficiency that it had without fair share, the cost is 0.1. That does not explain
the ordinary sites, where 0.9 of 1.9 points remain. On the one that we looked into, stops had tripled and idleness had risen by a
point, as light users' large jobs became the head at once. That is still open.

On unseen sites one run in 24 missed 5 points for a tenant (5.5), and three did for a user (13.3 at worst). Each had one job
that took 6 to 15% of the three days. Only stopping jobs for fair share could prevent that, and we do not.

Those figures are from before [the planner was mended](mending-the-planner.md). At 476f310 the same runs gave a cost of 1.7, a worst
tenant of 6.5, and five runs over 5 for a user (9.7 at worst). These are the 24 runs on eight backlogged sites:

| in points | median | worst | runs over 5 |
| --- | --- | --- | --- |
| the tenant furthest from its share, with fair share off | 11.5 | 35.0 | 23 |
| the same with it on | 1.2 | 6.5 | 1 |
| the user furthest from their share | 2.6 | 9.7 | 5 |
| goodput lost | 0.2 | 11.0 | 3 |

For the same mix of sizes it cost nothing on average, and 1.0 at worst. On six ordinary sites it cost 2.0, and 8.4 at worst. There the median
error of an estimated start was 3.2 hours on a wait of 6, and under fair share 6.8 on 12. With 100,000 queued jobs of 500 users, a round of the
planner takes about 50 ms, against 3 ms without.

## A bound for the heavy user

- **The oldest job stays first, and fair share only steers packing.** That needs no new state. But a job with a long limit may not
  pass the first, so it would still wait behind all twenty.
- **Jobs beyond some age go first.** Then an old enough flood owns the cluster.
- **Only a user's next job ages**, from when it became next. We chose this. It costs one more time in the job's standing.

In 400 more hostile streams, with changing shares and 4,227 promises, the referee objected once. It was wrong: its new rule for
fair share had forgotten that a higher priority is ahead. That stream is now among the tests.

## Estimated starts

The share of estimates within a factor of two of the real wait, on six sites for each column:

| method | fair share off | on |
| --- | --- | --- |
| as long again as it has waited | 33% | 38% |
| time limits and conservative backfill, much as in Slurm | 30% | 22% |
| expected run times, strictly in turn | 42% | **40%** |
| the same, with backfill around the first job | 49% | 43% |
| the same, and whatever fits starts | **59%** | 38% |
| that, in the order of claims | 60% | |

The order of claims would tie the estimate to packing for nothing. We first let whatever fits start under fair share too. On a
running cluster that gave a wide job three minutes while its like started every few seconds, so there jobs now go in turn. Backfill
would be 3 points better for twice the code. Under fair share no method is much better than a guess, since later jobs decide.
Estimates wait in the same queue as `why`, which gets a fifth of the planner's time at most. One takes 40 ms with 100,000 jobs
queued, or 150 ms under fair share, and a start may wait that long for it.
