# Where the GPUs' time goes on sites with teams

## Before

`bench/run teams --stride 32` prints this table, in points of all the accelerators' time. This one is of edabc1e3, from one or two seeds with the planner woken every 5 minutes.
Three seeds at the usual tick make 93.43, and tuned Slurm 91.68.

| | `few-teams` | `itp-early` | `itp-late` | `itp-pods` | `large-pods` | `many-teams` | `theta-pods` | `thetagpu` | mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| limit | 99.7 | 97.4 | 99.8 | 97.6 | 97.9 | 95.8 | 99.8 | 100.0 | 98.48 |
| training | 88.9 | 94.0 | 98.3 | 94.7 | 92.7 | 87.0 | 91.2 | 96.7 | 92.95 |
| broken | 0.0 | 2.5 | 0.0 | 2.4 | 2.1 | 3.9 | 0.0 | 0.0 | 1.37 |
| idle: an owner is due | 0.2 | 0.0 | 0.0 | 0.0 | 0.2 | 0.3 | 0.1 | 0.0 | 0.09 |
| idle: a borrower would fit | 0.5 | 0.0 | 0.0 | 0.4 | 0.3 | 0.4 | 0.0 | 0.0 | 0.20 |
| idle: parts of servers fit no borrower | 0.1 | 0.9 | 0.5 | 0.0 | 0.2 | 0.0 | 0.1 | 0.0 | 0.23 |
| idle: too few servers for any borrower | 0.3 | 0.0 | 0.0 | 0.1 | 0.6 | 0.2 | 4.4 | 1.6 | 0.91 |
| idle: only quotas hold jobs back | 0.3 | 0.1 | 0.3 | 0.0 | 0.0 | 0.1 | 0.1 | 0.0 | 0.11 |
| idle: nothing waits | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.00 |
| evicted work | 2.8 | 1.7 | 0.4 | 0.4 | 1.7 | 3.6 | 2.0 | 0.8 | 1.69 |
| leaving and loading | 1.2 | 0.2 | 0.1 | 0.2 | 1.3 | 1.9 | 0.7 | 0.4 | 0.77 |
| stops | 0.2 | 0.0 | 0.0 | 0.0 | 0.1 | 0.1 | 0.1 | 0.0 | 0.08 |
| own links | 4.8 | 0.0 | 0.0 | 1.0 | 0.0 | 1.0 | 0.6 | 0.0 | 0.92 |
| shared links | 0.3 | 0.0 | 0.0 | 0.2 | 0.0 | 0.3 | 0.4 | 0.0 | 0.14 |
| periodic saves | 0.3 | 0.3 | 0.3 | 0.4 | 0.4 | 0.3 | 0.3 | 0.3 | 0.33 |
| jobs hit by faults | 0.0 | 0.1 | 0.0 | 0.1 | 0.3 | 0.7 | 0.0 | 0.0 | 0.14 |
| other | 0.1 | 0.0 | 0.0 | 0.0 | 0.1 | 0.1 | 0.0 | 0.0 | 0.06 |
| owners' wait, p50, min | 2.9 | 2.0 | 0.5 | 2.6 | 0.0 | 1.7 | 407.0 | 461.6 | 109.80 |
| owners' wait, p99, min | 1130.1 | 1679.6 | 863.2 | 3214.3 | 483.9 | 539.2 | 2155.1 | 1549.2 | 1451.83 |
| owners' delay, p50, min | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.00 |
| owners' delay, p99, min | 2.0 | 2.0 | 2.0 | 2.0 | 2.0 | 2.0 | 2.0 | 2.0 | 2.00 |
| slowest owners: % of wait that is delay | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.1 | 0.0 | 0.0 | 0.02 |
| slowest owners: times the mean size | 1.1 | 1.3 | 0.7 | 4.0 | 3.1 | 3.5 | 1.9 | 1.1 | 2.10 |
| borrowers' wait, p50, min | 17.3 | 345.1 | 607.1 | 130.9 | 7.9 | 17.1 | 508.6 | 3072.3 | 588.28 |
| borrowers' wait, p99, min | 1999.6 | 1992.5 | 2603.1 | 4891.6 | 2142.7 | 1766.4 | 6783.0 | 6593.9 | 3596.59 |
| slowest borrowers: times the mean size | 6.0 | 6.7 | 4.2 | 7.1 | 7.7 | 7.2 | 1.8 | 1.7 | 5.30 |

Idle time is given to the first of its causes that could explain it. An owner is *due*, and its wait is *delay*, while it is its team's first and its quota has room.
That row has both the time that borrowers take to leave and any room that is held for the head of the queue.

**Why the slowest were slow.** Owners wait for their own quotas: under 0.1% of the slowest 1%'s wait is delay, and no more than 1% are delayed by over the grace of 2 minutes.
The slowest borrowers are five times as wide as the mean, on sites that are offered a tenth more work than they can do.

## The limits

| | points | how it was counted |
| --- | --- | --- |
| the limit | 98.5 | Jobs are split, stopped and moved for nothing, on a network without limits. Owners get their quotas first, and borrowers the rest of the sound servers. |
| with periodic saves and faults | 98.0 | Less those two rows. A scheduler may ask a job to save more often, but never less. |
| with whole jobs that lose work | about 95.9 | Less 2.07, from the model below. It is an estimate, and no bound. |

The model only counts accelerators: it has no racks, servers, network or faults. Owners start as their quotas allow. It evicts the set of borrowers that is believed to lose least, by an exact knapsack.

| the model's rule | loss on the eight sites | on 24 random ones |
| --- | --- | --- |
| Hocket's order of starts, and making way | 2.07 | 4.63 |
| not starting stoppable borrowers first | 2.46 | 4.74 |
| not making way | 2.16 | 4.69 |
| one knapsack over running and waiting borrowers at each change, with horizons of 10, 30 and 83 minutes | 2.09, 2.07, 2.14 | 4.55, 4.60, 4.98 |
| at 30 minutes, and keeping stoppable borrowers for when few run | 2.04 | 4.67 |
| or told every borrower's run time | 2.15 | 4.60 |
| or told the owners' next hour | 1.92 | 4.40 |
| or told every save | 1.89 | 4.22 |

**So the order of borrowers has little to give, even with knowledge that nobody has.** But idle time, evicted work, leaving and loading come to 4.0 points in the table, and to 2.07 in the model.
The difference is where owners are put: what their evictions were believed to cost was about ten times the least that would have freed as many servers.

## What was changed

Gains are paired by site and seed, with the planner woken every 5 minutes. ± is the standard error. One run of a site moves by about a point by chance, and its seeds share much of that, so many sites say more than many seeds.
The sites for tuning were `many-teams`, `few-teams`, `theta-pods` and random ones, some with their faults taken out. `teams-1003` and `teams-1005` were among them, and so are no longer held out.

| change, each on top of the last | gain | runs |
| --- | --- | --- |
| Rooms that stops make, moves and replacements are priced with their borrowers. They were blind: one such start evicted what was believed to be 1.3 points, beside 65 vacant servers. | -0.3 ± 0.3 | 11 |
| That, and a longer search where an eviction is dear, against neither | -0.3 ± 0.5; +1.9 on `many-teams` | 20 |
| **A borrower that would waste its servers is passed,** and none is made way for that would lose more than it adds | **+0.8 ± 0.4** | 20 |
| An owner counts a rack's lent servers as idle when it prices the hole that it leaves | 0.0 ± 0.2 | 20 |
| All four | +1.0 ± 0.3, and sites that break the guard from 4 to 2 | 20 |
| All but the longer search | +0.9 ± 0.3, and 6 break the guard | 20 |

**Only the order of borrowers shows a gain by itself, at under twice its error.** The others stay since each mends a plainly wrong choice, which a test shows. The exact cover was added to the search last, and was not simulated by itself.
In 20 scenes with no network, it took the evicted work from 15% above the least possible to under 10%.

A borrower with a range was tried only at its largest size that fitted. If it refused to be spread, it waited beside servers that would have held it. It now takes what one rack offers.

## After

The means of three seeds at the usual tick, so the columns differ from those above by method too.

| | `few-teams` | `itp-early` | `itp-late` | `itp-pods` | `large-pods` | `many-teams` | `theta-pods` | `thetagpu` | mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| limit | 99.7 | 97.4 | 99.8 | 97.6 | 97.9 | 95.8 | 99.8 | 100.0 | 98.48 |
| training | 89.7 | 93.8 | 98.2 | 94.6 | 93.5 | 89.6 | 91.6 | 97.4 | 93.55 |
| broken | 0.0 | 2.5 | 0.0 | 2.4 | 2.1 | 3.9 | 0.0 | 0.0 | 1.37 |
| idle: an owner is due | 0.2 | 0.0 | 0.0 | 0.0 | 0.1 | 0.3 | 0.1 | 0.0 | 0.10 |
| idle: a borrower would fit | 0.7 | 0.0 | 0.0 | 0.4 | 0.2 | 0.6 | 0.0 | 0.0 | 0.24 |
| idle: parts of servers fit no borrower | 0.1 | 1.3 | 0.5 | 0.0 | 0.2 | 0.0 | 0.1 | 0.0 | 0.28 |
| idle: too few servers for any borrower | 0.3 | 0.1 | 0.0 | 0.2 | 0.7 | 0.2 | 5.0 | 1.6 | 1.00 |
| idle: only quotas hold jobs back | 0.3 | 0.0 | 0.3 | 0.0 | 0.0 | 0.1 | 0.0 | 0.0 | 0.09 |
| idle: nothing waits | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.00 |
| evicted work | 2.3 | 1.5 | 0.5 | 0.3 | 0.7 | 1.5 | 1.7 | 0.2 | 1.10 |
| leaving and loading | 1.1 | 0.2 | 0.1 | 0.2 | 1.0 | 1.9 | 0.7 | 0.5 | 0.72 |
| stops | 0.2 | 0.0 | 0.0 | 0.0 | 0.1 | 0.1 | 0.1 | 0.1 | 0.07 |
| own links | 4.4 | 0.0 | 0.0 | 1.3 | 0.0 | 0.7 | 0.3 | 0.0 | 0.83 |
| shared links | 0.3 | 0.0 | 0.0 | 0.1 | 0.0 | 0.3 | 0.0 | 0.0 | 0.10 |
| periodic saves | 0.3 | 0.3 | 0.3 | 0.4 | 0.4 | 0.3 | 0.3 | 0.3 | 0.33 |
| jobs hit by faults | 0.0 | 0.1 | 0.0 | 0.1 | 0.8 | 0.3 | 0.0 | 0.0 | 0.17 |
| other | 0.1 | 0.0 | 0.0 | 0.0 | 0.1 | 0.1 | 0.0 | 0.0 | 0.06 |
| owners' wait, p50, min | 2.2 | 0.9 | 0.5 | 2.0 | 0.0 | 1.7 | 404.8 | 465.8 | 109.74 |
| owners' wait, p99, min | 1121.2 | 1699.2 | 863.6 | 3207.9 | 488.0 | 530.4 | 2155.1 | 1548.6 | 1451.73 |
| owners' delay, p50, min | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.00 |
| owners' delay, p99, min | 2.0 | 2.0 | 2.0 | 2.0 | 2.0 | 2.0 | 2.0 | 1.6 | 1.95 |
| slowest owners: % of wait that is delay | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.0 | 0.0 | 0.02 |
| slowest owners: times the mean size | 1.1 | 1.3 | 0.7 | 4.0 | 3.5 | 2.6 | 1.9 | 1.1 | 2.03 |
| borrowers' wait, p50, min | 20.4 | 134.5 | 564.0 | 90.9 | 6.1 | 15.9 | 329.0 | 2991.9 | 519.09 |
| borrowers' wait, p99, min | 1960.6 | 1418.2 | 2482.2 | 5507.7 | 1832.8 | 1736.0 | 6953.8 | 6534.5 | 3553.23 |
| slowest borrowers: times the mean size | 5.5 | 8.0 | 4.3 | 6.6 | 8.5 | 7.4 | 1.8 | 2.1 | 5.51 |

| | before | after | break the guard |
| --- | --- | --- | --- |
| the eight sites, medians of three seeds at the usual tick | 93.43 | **93.57**, and by seed 93.58, 93.65, 93.41 | 0 and 0 |
| ten random sites from `teams-1009` to 1021, first run after the last change; one seed | | **+0.4 ± 0.3** | 3 and 2; the worst by 1.57 and 1.16 |
| `teams-1001`, 1002, 1003, 1005, 1006 and 1007; one seed | | +0.1 ± 0.4; 1003 lost 2.1 | 1 and 0 |

**The gain on the eight sites is within its noise, and halving Slurm's loss, at 95.8, is missed by far.** `many-teams` gained 1.8 and `large-pods` 0.5. `theta-pods` lost 0.7, which puts it that far behind Slurm.
Evicted work fell by about half a point, and idle time took some of that back. The sites for tuning promised 1.0.

An owner's decision among 100,000 servers with a third lent takes 43 ms at the 99th percentile, and 36 with pods, against 44 and 42 before (one run each, on a busy machine).
A first version took 55 to 75. So the longer search now needs a cost that grows with the pool, and borrowers that are alike share their drafts.

## What did not work

| tried | gain | |
| --- | --- | --- |
| the placer's guess at later jobs' loss at a half, or a quarter | -0.5 ± 0.2, -0.7 ± 0.3 | though a quarter gave `many-teams` 1.5 |
| a price of 10 times on an owner's loss beyond 5%, in place of the limit | -0.6 ± 0.3 | cut short at 13 runs |
| that, with later jobs counted for 2 hours at most (67d8c26c) | -0.2 ± 0.3 | 6 of 15 sites break the guard, for 2 |
| a limit of 1% in place of 5% | +0.2 ± 0.5 | |
| borrowers that also weigh chance collisions and later jobs | +0.1 ± 0.2 | 5 of 20 break the guard, for 2 |
| borrowers that accept any place after about an hour | -0.1 ± 0.4 | |
| small borrowers beside owners first | +0.1 ± 0.1 | on the two sites of small jobs |

**The wrong guess** was that the gap to the model was all there to be had. Single decisions look absurd: one evicted 128 servers' three hours of work to save an owner 6% of an hour.
But each rule that evicted less lost as much or more on owners' links, and broke the guard, since a full quota turns a slower owner into a longer queue.

## What stands in the way

- **Whole jobs.** The model loses 2.07 with no network at all, and 1.89 if it is told every save. `theta-pods` alone idles 5 points, since its borrowers are 16 or 32 servers wide.
- **The trade between evictions and links** is flat or falling wherever it was tried, above. The rest of the gap to the model is 1.5 points, and links cost 0.9.
- **The guard on thin fabrics.** Where owners lose 10 to 30 points on their own links, a few percent more breaks it. Passing within a quota by expected run times might leave slack. That was not tried, since it gives up the rule that no job is put off by a later one.

## Two older questions

**Backfill within a quota, by itself,** gains 0.3 ± 0.1 on the eight sites (one seed). Without it seven of them break the guard, by up to 10.9 times.

**The loss with levers against 0.4 is not shown to be more than chance.** On the 12 weeks of Theta's log, three seeds make -0.08 ± 0.10. One week gained 1.9 with the first seed, and nothing over all three.
The runs differ because a stopped job now keeps its place (f1f2a2ab): without that rule, 6 of 11 weeks make 0.4's figure to two decimals, and the mean is +0.02 ± 0.09. The other 24 sites were not run again.
