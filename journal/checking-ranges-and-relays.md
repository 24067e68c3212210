# Checking ranges, CPU jobs, the calendar and relays

An independent check ran the real programs under load and faults, and judged only records kept outside them. It builds on
[the last one](checking-failures-from-outside.md). It found one bug in the product, in cancelling several jobs at once.
No job was lost, ran once too often or shared a slot. The load is the load average of 32 cores, which other work shared.

## What the documents now promise

| promise | where | how it was judged |
| --- | --- | --- |
| A size is in its range, and changes only if the job is resizable. A smaller size has a longer limit. | P16, pools | By each process's own variables |
| A CPU job has no slot, and no core that another holds. | P3, limits | By the cores that live processes' jobs asked for. Memory and enforcement were not judged. |
| A training ends only a CPU job that may run again, which then uses no restart. | P2, limits | By histories and processes |
| No other job is placed in a calendar entry's way, and the entry's jobs are placed within it. | P18 | By confirmed entries and placements. Every replica must also show the entry. |
| An extension is obeyed by a server that is heard. | calendar | The job must outlive its old limit. |
| A confirmed cancellation stays, also of several jobs. | P9 | By each job's end |
| The site's command hears of each job, array, and element that ran. | P17, history | By a file that the command appends to |
| A fault of a relay costs only time. | promises | It excuses no failure and no power-off. |
| Early stops and emptying stops keep P13. | stops | Only by the rules for any stop. No run aimed at them. |
| A CPU job delays no training. More flows, use reports, step containers, reservations by count, and the queue's order. | | **Not judged** |

## The outside check

The extended check has three relays, which are killed, paused, switched off, and cut off from either side. A further pool of six servers has
the ranges, CPU jobs and reservations. Ten rules were added. All 116 falsified records were caught, 14 of them new.

| commit | check | seed | minutes | faults | load | violations |
| --- | --- | --- | --- | --- | --- | --- |
| c6ee5463 | unmodified | 4701 | 3 | 82 | 49 to 134 | 0 |
| c6ee5463 | extended | 4702 | 1 | 55 | 83 to 134 | 5 of finding 1 |
| c6ee5463 | extended | 4703 | 4 | 157 | 48 to 122 | 7 of finding 2 |
| c6ee5463 | extended, 5 replicas | 4704 | 4 | 210 | 36 to 79 | 6 of finding 2 |
| af1e0b06 | extended, lost writes | 4705 | 4 | 190 | 35 to 84 | 2 of finding 3 |
| f7e16db3 | extended, mostly partitions, a maximum delay of an hour | 4707 | 3 | 101 | 33 to 64 | 1 of finding 4 |
| f7e16db3 | unmodified, 5 replicas, lost writes | 4708 | 2.5 | 77 | 26 to 41 | 1 of finding 5 |

1. **The check** expected to hear of elements that never ran, which is not promised. In that run it also broke on CPU jobs' logs,
   and its limits were too short to extend.
2. **The product.** `POST /v1/cancel` answered 200 and cancelled nothing, once with a replica's links broken, and once just after a partition. It left out every job whose write was refused,
   even with `unavailable`, just as it leaves out a job that does not exist. Hocket's own commands then cancel each alone, so only callers of the HTTP API were misled.
   An outage or a full store now fails the request, as `unknown` if some jobs may have been cancelled. Four tests failed before that, and pass now.
   Two later runs had 101 confirmed requests and nine that were `unavailable`, and missed no job.
3. **The check** did not know the words for a start that is withdrawn because its server went down. Both servers had lost power, and no process had begun.
4. **The check** took an attempt's servers from its history, which names only four. The sixth had lost power.
5. **The unmodified check** has an outdated rule for P2. A stoppable job with a checkpoint ran again after its server had lost power and was fenced. P2 promises just that.

The records with findings 1, 3 and 4 have no violation under the mended rules. Seed 4707 also missed one falsified record, of P14, which presumably is not late enough for a maximum delay of an hour.

Two things were within the promises, and cost time:

- A dead rack still held its jobs after 47 s, during faults of replicas.
- A server was ordered off 2.3 s after its agent had reached a relay. That relay's replica had just been cut off from the leader, to whom the server had been silent for 13 s,
  with `silent_s` at 12.

## The fault run

`bench/run faults --seed 470811 --part N`, three clusters at a time, with one outside check beside them.

| commit | cluster | faults | acknowledged jobs | load | violations |
| --- | --- | --- | --- | --- | --- |
| f7e16db3 | 0: ordinary schedules, with `ranges` | 126 | 5,683 | 14 to 64 | 0 |
| c6ee5463 | 1: ordinary schedules, with `ranges` | 156 | 4,277 | 35 to 79 | 1 |
| f7e16db3 | 3: five replicas | 164 | 3,658 | 14 to 80 | 0 |
| af1e0b06 | 4: restores | 18 | 2,460 | 35 to 84 | 0 |
| c6ee5463 | 5: a short history | 8 | 264 | 51 to 62 | 0 |
| af1e0b06 | 7: hostility | 113 | 3,489 | 35 to 84 | 0 |
| af1e0b06 | 8: a power command | 46 | 4,998 | 33 to 84 | 0 |
| c6ee5463 | 9: trusted disks | 38 | 1,779 | 36 to 57 | 0 |
| c6ee5463 | 10: a false word | 4 | 378 | 48 to 59 | 0 |
| c6ee5463 | 11: a shared site, with `reservation` and `extension` | 130 | 3,906 | 49 to 134 | 0 |
| c6ee5463 | 12: a shared site restored | 2 | 925 | 57 to 79 | 0 |
| c6ee5463 | 13: lost writes | 18 | 767 | 48 to 79 | 0 |
| c6ee5463 | 14: `worst-queue` | 2 | 3,898 | 49 to 134 | 0 |
| af1e0b06 | 15: trainings | 71 | 1,089 | 35 to 55 | 0 |
| c6ee5463 | 16: revocations restored | 46 | 255 | 43 to 72 | 0 |
| c6ee5463 | 17: relays | 22 | 3,702 | 49 to 134 | 0 |

That is 16 of 19 clusters, with 964 faults and 41,528 jobs. **Clusters 2, 6 and 18, the last with 3,000 agents, were not run** for want of time. No run was on the final code.

**The violation of `saves` was the checker's.** In `stop-at-the-end` a job finished by itself 2 ms after its agent had accepted the order to save, too late to record a signal.
Its shim cannot tell that from leaving on the signal, and P13 forbids calling it a success. So the stop was rightly `unconfirmed`, and the job ran again.
The checker wanted a recorded save. It now also allows a gang in which nobody recorded a signal, all exited with 0, and one did so after its agent had the order.
Three hand-made bad histories must still fail, and the same records then have no violation. **Nobody else has read that change.**

Schedule 3 missed its situation on two clusters, and `stop-at-the-end` on one, and each was played again. In the one that was traced, the awaited job had been placed on the server that the schedule had just cut off.

**The hostile user** could crash unnoticed. Now that fails its cluster, as a run with its missing route put back showed (seed 4706). It lived through every cluster that ended.

**`worst-queue`** had 600 s to fill 150 MB, and the share is now 300 MB. The time to fill now grows with the share. The jobs, the refusal that ends the filling, and the failover's
deadline are the same. It queued 185,515 jobs, and passed; the cluster was whole again 22.5 s after the healing. **Nobody else has read that change.**

**`announcements`** passed on the clusters that vouch, trust their disks, are given a false word, and forget jobs after 8 s.

## Four violations after a restore

A campaign outside the fault run had played `history-from-backup` on a shared site. All four of its further violations come from the 4 s that the restore forgot.
`array-and-restore` waives P15 and `shares` for that reason, and the product was not changed.

| violation | what the records show |
| --- | --- |
| Two tenants' usage fell. | Each fell to exactly its value at the backup: 163.8 and 250.7 s. |
| An array ended as cancelled, and its elements as succeeded. | They succeeded after the backup. The restore forgot that, and the schedule cancelled what was held. |
| An array was held, though nothing held it. | The restore held its five waiting elements. The checker looks only at the array's own holds. `hocket why` does name a restore as a possible cause. |

## A second reading of changed checkers

| change | verdict |
| --- | --- |
| The fault run's P11 counts only trainings. | Confirmed, and stricter. Only P1 and `reservation` would now notice a stuck queue of CPU jobs. |
| The simulation's cores and memory | **Too loose.** A job in the margin was no longer counted once a training had started after it, so a borrower could have had its cores unseen. It is now counted, unless a training names an amount. Seeds 4700 to 4707 pass. |
| The calendar's stream: a server that returns or is added | Confirmed, but loose. It forgets the pool's promise even if the same job stays first. Keeping that for added servers passed seeds 4700 to 4752, in a trial that was not kept. |
| The calendar's stream: a recipe that failed to save | Confirmed, as the manual says so. It takes the product's word for the failure. |
| The simulation's P14 after an extension, and sure room for ranges | Confirmed by reading. An extension may put off, once, only a promise that it could outlast. |

A second reader agreed with this check's own changes to the checkers of saves and of CPU jobs, and to the worst queue's time to fill.

## At 1f39e980

- The unchanged outside check, seed 31907, 4.5 minutes: 116 faults, 14 episodes and 1 violation. Its rule for P13 takes a declined stop for a stop. That job failed later, when its shim was killed.
- The extended check, seed 31911, with 5 replicas and lost writes, was cut off by our own time limit during its last reads, and was not judged.
- `bench/run use` named both sleeping jobs after 188 s, and no other.
- The whole suite passed in 708 s, and at cd774ab9 in 753 s. At 189d16aa, before the independent checks, 29 tests had failed.
