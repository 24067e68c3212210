# A full site in everyday use

## The question

[The peak benchmark](peak-under-everyday-load.md) now has quotas, borrowers, a queue of 200,000 and a calendar, and the scheduler was changed to bear them.
At 100,000 servers on a quiet machine, which targets does it meet, and where does the time go?

## The answer

**The site does not collapse, but seven of twelve targets are missed, and one of those is a promise.** In three runs no election lacked a fault, and nothing was lent as a maintenance began.
The wide owner took 22 to 27 s, where P19 allows 20. In every scene that misses its target, the leader's one thread is busy nearly all the time.

| figure | limit | target | run 1 | run 2 | run 3 |
| --- | --- | --- | --- | --- | --- |
| `needless_elections` | 0 | 0 | 0 | 0 | 0 |
| `lent_at_maintenance` | 0 | 0 | 0 | 0 | 0 |
| `wide_owner_s` | 11.0 | 20 | **27.1** | **22.5** | **26.8** |
| `wide_set_s` | 10.9 | 22 | 20.1 | 20.1 | 20.6 |
| `refill_s` | 1.1 | 20 | **68.2** | **60.0** | **67.9** |
| `mass_cancel_s` | 0.7 | 3 | **11.6** | **11.6** | **14.5** |
| `longest_round_s` | | 1 | 0.82 | 0.67 | 0.73 |
| `bystander_p99_ms` | | 250 | **1,973** | **1,956** | **2,922** |
| `storm_start_s` | 5.8 | 12 | **19.9** | **16.7** | **15.1** |
| `replica_mib` | | 4,096 | 3,246 | 3,330 | 3,223 |
| `cold_start_s` | 12.1 | 24 | **40.6** | **40.3** | **41.3** |
| `wide_restart_s` | 1.7 | 3.5 | **9.4** | **8.8** | **9.0** |

The checkers found one violation in each run, among 202,000 calls: the wide owner was late for P19, by 7.0, 2.5 and 6.8 s. The set is not judged for P19, and would have missed it by up to 0.6 s.

**Three figures are worse than release 0.5's under [its lighter load](time-at-peak.md#the-final-code):** the cold start (33 to 35 s then), the wide restart (7.5 to 8.6),
and `failover_start_s`, which was 0.4 to 0.7 and is now 0.7, 1.5 and 1.5. These runs cannot say whether the load or the code is the cause.

## The method

Commit 2c37b9c7 ran three times on a virtual machine with 32 threads of an AMD EPYC and 128 GiB, with no profiler and nothing else running.
Its threads waited for the host for 4, 2 and 44 s in all, and computed for about 8,000 s in each run.

```sh
bench/run peak --saved FOLDER --cap 70 --parts cold wide failover storm first owner refill set maintenance cancel verdict
```

Each run took under nine minutes, with a seed of its own, and began from the same saved site of 64,981 running jobs and 200,001 waiting ones.
**Commit cfee612b had filled that site,** in 428 s. Its snapshots did not keep up with the log, so a cold start may replay more than it would on a site that today's code had stored.

**Release 0.5 was not measured, so nothing alternated.** The first attempt filled one site with 0.5 and one with 20e867dc, side by side. Neither had finished after 600 s, when both were ended, and no time was left for a second try.
Two fills on one machine were probably just too slow for that limit, but their progress was not kept. Today's code fills 4,000 servers in a minute, and has not been seen to fill 100,000.

[The limits](../bench/peak/limits.py) are sums that each run counts on its own machine: the grace, a sync for each step, and the time to write and read each message that a scene cannot skip.
A start also decodes every job, and a cold one waits for the relays' handshakes. They allow nothing for applying an entry, so they are low where many jobs change.

## Where the time goes

Each row of a phase is one run, in their order. Times are seconds from the scene's beginning. The shares are of the leader's thread, until the 90%, and for an owner's tasks they count from the last borrower's end.
*Waiting* includes the disk, and names whatever had 5% or more. Evictions are counted in tasks, and the refill in jobs. The shares are sampled, and may add up to a little over 100.

| phase | limit | how many | half, 90%, last | computing, sending, no core, waiting, % | why the last were last |
| --- | --- | --- | --- | --- | --- |
| cold start: servers have the new epoch | 12.1 | 100,000 | 46.5, 57.0, 61.8 | 85, 8, 1, 7 | They reached their relays at 17 s and the others at 8, and then queued for the thread. |
| | | | 44.5, 54.0, 58.5 | 86, 5, 1, 8 | |
| | | | 43.2, 51.7, 55.0 | 86, 5, 1, 9 | |
| wide restart: tasks run again | 1.7 | 16,384 | 8.0, 8.9, 9.4 | 89, 8, 1, 4 | There is little tail. No new task began before 7.1 s. |
| | | | 7.8, 8.5, 8.8 | 85, 7, 1, 8 | |
| | | | 7.9, 8.7, 9.0 | 92, 6, 0, 3 | |
| storm: servers have the new epoch | 5.8 | 99,999 | 15.7, 15.8, 15.9 | 85, 8, 2, 7 | There is no tail. The first start came 3 to 4 s later. |
| | | | 13.4, 13.6, 13.7 | 83, 9, 1, 13 (planner 5) | |
| | | | 12.0, 12.1, 12.2 | 79, 11, 1, 9 (planner 6) | |
| first job: its tasks run | 19.9 | 913 | 20.6, 20.6, 20.6 | 63, 3, 1, 33 (replicas 19, planner 14) | There is no tail. It waits 20 s for another job, and was promised a start by 40. |
| | | | 20.3, 20.3, 20.3 | 61, 3, 1, 34 (replicas 21, planner 8) | |
| | | | 20.3, 20.3, 20.4 | 57, 3, 2, 39 (replicas 22, planner 12) | |
| owner: borrowers are told | | 31,330 | 5.9, 9.2, 10.2 | 91, 7, 0, 3 | They queued for the thread. |
| | | 30,658 | 3.6, 5.8, 6.6 | 83, 4, 1, 13 (planner 8) | |
| | | 31,642 | 4.9, 7.9, 9.0 | 88, 4, 0, 7 (planner 6) | |
| owner: borrowers are gone | | | 15.9, 19.2, 20.2 | 85, 5, 0, 9 (store 6) | They were told last. |
| | | | 13.6, 15.8, 16.6 | 79, 5, 0, 16 (store 14) | |
| | | | 14.9, 17.9, 19.0 | 85, 4, 0, 10 (store 6) | |
| owner: its tasks run | 11.0 | 16,000 | 26.1, 26.7, 27.1 | 76, 21, 2, 2 | Over four fifths of them were at two of the 12 relays. None had reconnected. |
| | | | 21.4, 21.9, 22.5 | 79, 17, 2, 3 | |
| | | | 24.8, 26.0, 26.8 | 84, 13, 1, 3 | |
| refill: borrowers run | 1.1 | 30,559 | 42.3, 62.5, 68.2 | 96, 3, 0, 2 | Jobs of one accelerator started last. The mean is 3.4. |
| | | 29,750 | 37.2, 55.2, 60.0 | 96, 3, 0, 2 | |
| | | 30,818 | 42.0, 63.2, 67.9 | 97, 3, 0, 2 | |
| set: borrowers are told | | 25,207 | 4.4, 7.0, 7.6 | 95, 3, 0, 4 | They queued for the thread. |
| | | 25,266 | 4.3, 6.8, 7.4 | 97, 2, 0, 2 | |
| | | 25,741 | 4.8, 7.3, 8.3 | 97, 2, 0, 2 | |
| set: borrowers are gone | | | 14.4, 17.0, 17.6 | 88, 3, 0, 10 (planner 6) | They were told last. |
| | | | 14.3, 16.8, 17.4 | 87, 3, 0, 10 (store 6) | |
| | | | 14.8, 17.3, 18.3 | 92, 1, 0, 7 | |
| set: its tasks run | 10.9 | 16,000 | 18.9, 19.6, 20.1 | 82, 6, 10, 3 | There is little tail. About half of it was at two relays. |
| | | | 18.9, 19.5, 20.1 | 95, 2, 3, 3 | |
| | | | 19.3, 19.9, 20.6 | 92, 3, 5, 1 | |
| maintenance, which begins at 60 s: borrowers are told | | 39,670 | 15.4, 24.8, 27.8 | 98, 2, 0, 1 | They queued for the thread. |
| | | 40,683 | 14.5, 24.4, 27.1 | 98, 1, 0, 2 | |
| | | 39,504 | 17.1, 25.7, 27.6 | 98, 2, 0, 1 | |
| maintenance: borrowers are gone | 10.8 | | 25.7, 35.3, 37.8 | 97, 2, 0, 2 | They were told last. |
| | | | 25.0, 34.8, 37.1 | 98, 2, 0, 1 | |
| | | | 27.4, 36.0, 38.0 | 98, 2, 0, 1 | |
| cancel: commands are done, for 70,209 jobs | 0.7 | 7 | 11.4, 11.5, 11.5 | 91, 3, 0, 7 (planner 6) | The last had 1 to 3% more jobs. |
| | | | 11.1, 11.5, 11.6 | 93, 3, 0, 5 | |
| | | | 12.7, 14.1, 14.4 | 93, 2, 0, 5 | |

Bystanders read four times a second, and submitted once a second. None of their requests failed. In scenes this short, the slowest 1% is the slowest one to three.

| typical/slowest 1%, ms | a read: run 1 | 2 | 3 | an acknowledgement: run 1 | 2 | 3 |
| --- | --- | --- | --- | --- | --- | --- |
| first job | 15/191 | 15/399 | 13/138 | 16/153 | 18/363 | 23/184 |
| owner | 71/687 | 65/774 | 124/2,386 | 160/1,496 | 145/500 | 208/2,393 |
| refill | 146/1,238 | 126/644 | 146/2,672 | 306/1,305 | 243/1,956 | 306/2,922 |
| set | 90/880 | 66/794 | 91/496 | 208/622 | 191/766 | 220/696 |
| maintenance | 186/1,216 | 218/1,392 | 194/1,509 | 414/1,973 | 453/1,776 | 444/2,039 |
| cancel | 40/135 | 60/1,282 | 36/183 | 82/175 | 108/660 | 112/234 |

Around the leader's death, ten submissions a second were acknowledged in 79/683, 43/1,819 and 74/1,442 ms, and started in 373/1,786, 244/3,214 and 339/2,172 ms.
The leader computed for two thirds of that time, and waited for the planner for about a seventh.

## Earlier single runs on a shared machine

**Each column is one run, under a profiler, on a machine that did other work.** They show what broke, and cannot rank close figures. Their saved site was another one, also filled by cfee612b.

| | cfee612b, before the changes | 0856802b | 029e5e86 |
| --- | --- | --- | --- |
| cores | 16 | 16 until the refill, then 32 | 32, with other load from the owner on |
| the leader had no core, until each 90% | 17 to 23% | 17 to 32%, then 1 to 13% | 10 to 17%, then 18 to 44% |
| `needless_elections` | 6 | 0 | none until it was ended |
| `lent_at_maintenance` | not played | 0 | not reached |
| `wide_owner_s` | over 100; no borrower was told | 41.8, evicting 22,176 | over 70; no task started |
| `wide_set_s` | not played | 21.1 | missed |
| `refill_s` | nobody to refill | 42.1, for 19,998 | over 72; 2,507 of 20,314 ran |
| `mass_cancel_s` | 74.7 | 15.4 | not reached |
| `longest_round_s` | 22.5 | 1.38 | 1.05 |
| `bystander_p99_ms` | 801 | 4,112 | 4,680 |
| `storm_start_s` | not played | 69.8 | 19.5 |
| `replica_mib` | 4,058 | 3,170 | not reached |
| `cold_start_s` | over 100 | 53.5 | 44.0 |
| `wide_restart_s` | 22.7 | 10.2 | 10.7 |
| `violations` | not judged | 1: P19, by the 21.7 s that the wide owner was late | not reached |

The first run's bystanders fared well because nothing was evicted: its leader waited for the planner for 60% of the owner's scene.
The refill of 42 s is not better than today's 60 to 68, since it had two thirds as many borrowers. Its rate, 475 a second, is about the same.
The third run was spoilt from the owner on. Agents were starved, and relays moved between replicas. The borrowers were gone by 15.5 s, and still the owner never started. So an overloaded site can put a wide job off for over a minute.

## What stands in the way

The profiles are of the busiest replica in the run of 0856802b, since the quiet runs had none. That commit is older than some of the changes. A function's share includes what it calls, so shares overlap.

1. **The wide owner has 10 s beside the grace, and needs 12 to 17.** Telling 31,000 borrowers takes 6.6 to 10.2 s, and the start takes 5.9 to 7.8 s after the last is gone. The same servers as 128 parts start 2.3 to 2.7 s after that, so one wide attempt costs about 4 s more than its tasks do. Applying the log was 28% of the profile, digests 15%, and booking ends 8%.
2. **Borrowers start at 450 to 500 a second,** on a thread that computes 96% of the time. The target needs 1,500. Writing snapshots was 21% of the profile, applying the log 18%, and digests 10%. Moving snapshots and digests off the thread would give about 700 a second at most, and the rest must come from each start's own cost. The planner used 0.26 of a core.
3. **Bystanders wait behind work in bulk.** Even their typical acknowledgement takes 240 to 450 ms in a refill or a maintenance, while the thread is 96 to 98% busy. What held up the slowest was not traced.
4. **A cancellation costs the thread about 0.16 ms a job,** and the target allows 0.04. Renewing the index that serves listings was 30% of the profile, and applying the log 18%. That index has been split since, and the new one was not profiled.
5. **A cold start acknowledges nothing for 36 s,** and starts a job 5 s later. Half of the servers have the new epoch only at 43 to 47 s, though the typical one reached its relay at 8. The profile is flat: receiving 25%, loading the snapshot 15%, and applying 14%.
6. **A storm acknowledges nothing for 12 to 16 s,** which is already over the target for a start. The first start follows 2.6 to 3.7 s later. [Loading and the briefing](snapshots-that-keep-up.md#what-stands-in-the-way) have their own figures.
7. **A wide restart spends 3.6 to 4.6 s between the last old task's end and the first new one's start.** One second of that is the back-off. [Orders and reports](orders-and-reports.md#what-stands-in-the-way) divides such a restart.

The leader lacked a core for 2% of the time at most in the scenes whose times miss, so more cores would not help. [The run on separate machines](peak-on-separate-machines.md) agrees.

## Not run

Release 0.5, the scenes `rest`, `listings`, `readers`, `power` and `arrays`, a leader killed in the middle of each scene, and 131,072 servers.
