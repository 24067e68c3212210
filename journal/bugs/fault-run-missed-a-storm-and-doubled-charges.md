# The fault run missed its storm, and would have missed a doubled charge

## The storm

Schedule 16 waited until a sixth of 3,022 agents were back, and then killed the leader. All can be back within 0.3 s, so with seed 930201 it missed three times.

It now has two storms. The first is the old one, with every check but that of its order. In the second a third of the fleet cannot connect until the kill, and the old check of the order applies.
Holding them back in the only storm would have made that one smaller.

| seed | agents back at the first kill | at the second | violations |
| --- | --- | --- | --- |
| 930201 | 1,224 | 2,022 | 0 |
| 940105 | 2,945 | 2,022 | 0 |

`dependencies-in-outage` now holds its parents until their chains are submitted, and 5 holds its job until the tap watches for its end. These scenes are still hoped for, with three tries each:

| schedule | what it needs |
| --- | --- |
| `racing-holds`, `stop-at-the-end` | One of 16 or 20 races won. The race is their subject. |
| 6, 8, 9, 16, `calm-failover` | Gangs that take turns. 9 missed that once on a single core. |
| `restore`, `restore-twice` | A job that still waits at the backup, after a flood of jobs of 4 s. |
| `damaged-database` | A key that etcd has written to its database, after about a hundred more submissions. |

## Usage

A tenant's total had to lie between its processes' lives and its jobs' lives, which were several times apart. Now each job's own charge has bounds, and `shares`, `usage` and
the sum of those charges must agree to 0.1 s.

| records | the old check | the new |
| --- | --- | --- |
| Seeds 940102 and 940103: 28 schedules, 114 faults and 2,761 charged jobs | no violation | no violation |
| The same with fair share's 8 totals doubled | none caught | all caught |
| The same with those 0.1% too high | none caught | all caught |
| The same with any one job's charge doubled in all the books | | caught for 68% of the jobs |

A job escapes if it lasted under a quarter of a second or so, or if its dates say nothing, as after a restart or beside a stepped clock. CPU jobs show no charge of their own.
Their two books must agree, but the outside bounds of their sum are still over twice apart. `outages-twice` is a planted bug that the check catches on a real cluster.

## The short run's cold start

`test_the_promises_hold` fails if the whole cluster gets only one core, which it then keeps busy. No new job ran for just over 30 s after the blackout.

| seconds | went to |
| --- | --- |
| 9 | starting 13 Python processes |
| 12 | making the store's seed, starting etcd, and the election |
| 5 | agents' registrations and the first placement |
| 5 | starting the jobs that had queued up |

The logs show no timeout that it waited for. Unconfined, a cluster of 22 servers was whole again in 3 s. So the cause is a lack of processor time, and the limit stays.
