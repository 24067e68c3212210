# A full site on separate machines

## The question

On one machine of 32 cores, the 100,000 agents and 12 relays take most of the cores, and the leader waited for a core 10 to 40% of the time.
Those runs cannot say whether the scheduler or the machine is the limit. How do the scenes that collapsed release 0.5 go now,
with real TLS connections, and with replicas that have their own cores?

## The answer

**The site no longer collapses, and the scheduler is now the limit.** No election lacked a fault, where release 0.5 had 39 that did. No job was lost or started twice.
In the busy scenes the leader waited for a core 1% of the time at most, and still the wide owner took 28.5 s, where P19 allows 20, and its borrowers took 82 s to start again.
**With two slow followers the wide owner took 58 s, twice.**

## The site

Commit 9b3165dd ran 100,000 servers in 200 pods, on 16 virtual machines: three replicas of 8 cores, four of 6 for 12 relays, eight of 6 for agents, and one of 4 for users.
Each agent had its own TLS connection. Tasks were arithmetic, and borrowers used their whole grace of 10 s. 20 teams had quotas, and fair share was on.
22,825 owners held 62% of the site, and 48,537 borrowers a third. From *queue* on 200,000 jobs waited, and 130,000 after the cancellation.
The layout and the load are those of [the test that collapsed 0.5](peak-under-everyday-load.md#the-problem), whose figures stand in brackets. That test had other machines, more scenes, and the wide owner before the queue.

**Each row ran once,** in this order, on one site. *Apart* is the round trip between replicas: 30 ms, or no added delay. Release 0.5 had 30 ms only in the second storm.

**The machines were not quiet.** They were AMD EPYCs, which differ by up to a factor of two, and traffic went through tunnels that use their cores. A profiler ran throughout.
Replica 2's machine lost 1.5 to 2.8 of its 8 cores to its host in every scene, counting waits for the disk. Replica 1's mostly lost under 0.5 until the second storm, and 1 to 2 from then on.
Replica 0's mostly lost under 1. Replica 0 led, but for the time between the cancellation and the second storm. A process's wait for a core does not show such losses.

## Where the time goes

The least times are sums. A storm's is from [the earlier count](time-at-peak.md#the-limits). Any other message counts 10 µs of one core, an eviction two messages, a start three, and a cancellation one.
*Computing* and *sending* are the leader's thread in its own code and in the kernel, until the 90% where a scene has one. What it waited for in the rest, and the disk's share, were not measured.
Over a scene the store used at most 0.7 of a core, and a relay 0.73.

| scene | apart, ms | least, s | took, s | half, 90%, all, s | computing, sending | why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| fill: 71,362 jobs, placed by a quick stand-in for the planner | 0 | | 248 | | 76%, 5% | |
| all replicas killed, with no queue | 0 | 5 | no start for 13.5 | | 65%, 9% | the state was loaded at 8 s, and the planner briefed at 11 |
| teams: 21 quotas, and fair share | 0 | | 0.6 for the commands | | | |
| queue: 100,100 submissions, 64 at once | 0 | 2 | **153** (116) | | 73%, 6% | 650 a second (860) |
| an owner of 16,000 servers evicts 31,788 tasks | 30 | 11.3 | **28.5** (66) | gone 15.6, 19.2, 20.3 (34, 52, 56); tasks 27.0, 27.6, 28.5 (64.5, 65.1, 65.8) | 67%, 6% | telling the borrowers took 10 s, and the start 8 |
| those borrowers start again | 30 | 1 | **82** (about 200) | 45, 70, 82 | 90%, 4% | they queued for the thread, at 390 a second |
| the same owner as a set of 128 parts, evicting 17,437 | 30 | 11.3 | **26.0** (103) | gone 14.4, 16.7, 17.4 (34, 53, 58); tasks 21.7, 24.5, 26.0 (89, 100, 103) | 70%, 2% | not traced |
| those borrowers start again | 30 | 0.5 | 48 | 28, 42, 48 | 88%, 2% | the thread, at 360 a second |
| seven commands cancel 69,870 waiting jobs; the leader and its store are killed at 4 s (12) | 30 | 0.7 | **16.3** (60) | commands 14.3, 16.3, 16.3 | 79%, 4%, of the successor | no tail; all servers had the new epoch 1.9 s after the kill |
| tomorrow's maintenance of the site is announced | 30 | | 0.3 | | 45%, 4% | |
| a reservation by count of 60,000 | 30 | 0.1 | 4.6 (4.9) | | 29%, 1% | not traced; nobody else waited |
| a drained server that a reservation of a whole pod cannot replace, for a minute | 30 | 0 | no harm (5 elections a minute) | | 22%, 2% | |
| all replicas killed, with the queue | 30 | 6 | no start for **15.6** (44) | servers had the new epoch 11.3, 20.2, 43.4 (27, 28, 48) | 67%, 7% | agents left three relays; see below |
| a maintenance of the site, a minute ahead, evicts 53,753 tasks | 30 | 11 | 35 (never seen to end) | gone 20, 31, 35 | 76%, 3% | not traced; **their ends were booked only by 68 s** |
| it is called off, and all borrowers start again | 30 | 1.5 | about 116 | tasks 49, 83, and 99% at 92 | 72%, 3% | up to 36,505 jobs were `starting` at once |
| the wide owner again, evicting 31,491 | 0 | 11.3 | **58.3** | gone 15.2, 16.8; placed at 23.8; tasks 53.1, 56.5, 58.3 | 75%, 5% | a follower fell behind; see below |
| those borrowers start again | 0 | 1 | 65 | 33, 56, 65 | 83%, 4% | the thread |
| the wide owner a third time, evicting 29,361 | 0 | 11.3 | **58.6** | gone 15.1, 18.3; placed at 21.1; tasks 29.7, 36.6, 58.6 | 75%, 4% | all of the last 5% were at three relays that changed replica at 35 s |
| those borrowers start again | 0 | 1 | 64 | 33, 55, 64 | 85%, 4% | the thread |

The shares of the last five rows, and of the set's borrowers, are of the whole scene. The set evicted little over half as many tasks as in 0.5, so its gain is overstated.
The two later owners say nothing about distance, since replica 1's machine had become slow by then. Their last borrowers' ends, at 57 to 58 s, are left out, because evictions for bystanders count among them.

| | now | 0.5 |
| --- | --- | --- |
| elections that no fault caused | 0 | 39 |
| accelerators with a borrower's task as the maintenance began | 0, since 25 s before | |
| accelerators that the scheduler then called lent | **6,512** | 191,607, 45 s later |
| the planner's longest round, s | 1.16 in a storm, and else 0.88 | 15, or killed |
| a replica with its planner and proxies, MiB | 3,632 | 4,349 |

There were four elections after the first. One followed the killed leader, and one each storm. The fourth is probably of the first storm too, in which the leader was killed 0.4 s before its successor. The replicas that filled the site logged no elections, so that is not certain.

## Bystanders

They read a status four times a second, and submitted a small job once a second, each time at a replica drawn at random, with no retry.
Reads and acknowledgements are of a process that did nothing else. In 0.5's test that process also read the servers' records. In most scenes the slowest 1% is the slowest one or two.

| typical and slowest 1%, s | a read | an acknowledgement | a start | slowest 1% at the leader | failed |
| --- | --- | --- | --- | --- | --- |
| at rest, 30 ms apart | 0.07, 0.11 (0.10, 0.14) | 0.11, 0.15 (0.12, 0.17) | 0.35, 0.48 (0.16, 0.25) | 0.13 | |
| the queue | 0.04, 0.42 (0.04, 0.73) | 0.06, 0.34 (0.05, 0.35) | 0.19, 0.9 (0.08, 1.1) | 0.30 | |
| the wide owner | 0.13, 1.2 (0.24, 4.0) | 0.24, 1.0 (0.33, 4.0) | 0.9, 4.6 (11, 52) | 0.53 | |
| its borrowers start again | 0.25, 1.8 | 0.40, 1.2 | 9.5, 25 | 0.67 | |
| the wide set | 0.16, 3.7 (0.5, 6.0) | 0.25, 2.2 (0.7, 6.4) | 1.3, 10 (5, 46) | 0.46 | |
| its borrowers start again | 0.22, **6.5** | 0.39, 4.5 | 8.8, 20 | 0.61 | 13 of 240 |
| the mass cancellation | 0.24, 0.8 (0.08, 9.1) | 0.31, 1.0 (0.10, 7.2) | 0.8, 4.9 (0.4, 11) | 0.60 | some later, as the killed replica started |
| the drained server | 0.08, 0.34 (0.05, 5.5) | 0.09, 0.54 (0.13, 6.1) | 0.22, 1.7 (4.9, 27) | 0.13 | |
| the maintenance | 0.26, **5.0** (0.7, 9.1) | 0.44, 3.2 (2.2, 8.7) | closed | 0.59 | 4 of 448 (85 of 503) |
| the wide owner again | 0.56, **9.5** | 0.50, **17** | 1.8, 15 | 0.98 | 29 of 291 |
| the wide owner a third time | 0.37, **7.5** | 0.25, 6.9 | 1.8, 17 | 0.76 | 10 of 293 |

A start may include a borrower's grace. Every failure that is counted here was at a follower: 4 were `unknown`, and the others `unavailable`.

## The leader's profiles

Shares are of the samples of all its threads, in pieces of 8 s. They overlap where one calls another.

| scene | shares |
| --- | --- |
| fill | Applying entries 20%, writing snapshots 16%, reading messages 7%. |
| queue | Writing snapshots 17%, committing 16%, applying 13%. |
| the wide owner | Applying 20%, writing a snapshot 15%, framing messages 9%, orders 7%, digests 7%. |
| borrowers start again | **Writing snapshots 23%,** applying 22%, digests 9%. The planner used 0.17 of a core. |
| the wide set | Applying 25%, writing snapshots 19%, digests 7%. |
| the mass cancellation | Applying 17%, writing a snapshot 13%, comparing states 12%, writing the history 12%. |
| the drained server | Telemetry 14%, worker threads 12%, committing 10%, of a replica that was nearly idle. |
| the storm with the queue | Loading the snapshot 36%, decoding frames 21%. |
| the maintenance | Applying 30%, of which booking ends is 9; digests 8%, making way 6%. |
| the third wide owner's last 22 s | Applying 25%, of which booking ends is 15; writing snapshots 22%. |

## What stands in the way

1. **The wide owner spends 10 s on telling, and 8 on starting,** around a grace of 10. The telling is counted as the last end less the grace. P19 leaves 10 s for both. The leader's thread was idle a quarter of that time, so part of it is waiting.
2. **A slow follower holds up a wide start, and the leader stays fast.** In the second run replica 1 was held up in `apply` for 1.5 to 3.6 s, six times, and answered up to 18 s late. Booking the borrowers' ends was 29% of its profile. Its relays left it between 42 and 49 s, and the first task began at 51. That this was the cause is an inference from those times.
3. **Work that should make way for a wide owner ran during it.** The leader finished a snapshot during the first, and two during each of the others, in which it also booked the ends before the owner had started.
4. **Under load the leader writes one snapshot after another,** of 100 to 220 MB, about every 14 s in the flood. That is 13 to 23% of its profile in the scenes in bulk, but for the maintenance.
5. **Borrowers start at 360 to 480 a second,** on a thread that is about 90% busy. The planner is no longer the limit.
6. **The books lag behind the servers.** The maintenance's last ends were booked 30 s after they happened, so an operator who goes by `lent_accelerators` would have waited for servers that were empty.
7. **After the second storm agents reconnected 33,980 times** (13,608), and up to 19,842 servers were silent. 20,000 of those left the three relays of one machine, which was losing 2 to 3 of its 6 cores to its host. Some were still moving after 70 s. No running job got a new plan. The first storm had 790.

## Promises

P1 to P4 were judged by the servers' own records and the users' acknowledgements, last with 174,074 acknowledged jobs and 354,210 tasks. None was broken, and no job failed.
An earlier pass called one job lost, wrongly: a bystander had submitted it after the listing. It was there, and the checker now reads the acknowledgements first.
**All three wide owners and the set missed P19's 20 s.** No other promise was judged.

## Not run

A paused leader, killed or paused relays and agents, a storm with the store or on slow disks, an empty disk, a backup, the commands that read, jobs that ask for memory or exclude servers,
a leader killed in any scene but the cancellation, a restore, an upgrade, a partition, and 131,072 servers. Release 0.5 was not run again on these machines.
