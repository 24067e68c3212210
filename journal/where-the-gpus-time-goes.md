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
