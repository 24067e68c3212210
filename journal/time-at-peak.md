# Where the time goes on a full site

`bench/run peak` is the main job of the scheduler at full size: 100,000 servers in 200 pods, 12 relays, one job of 16,384 servers and about 145,000 of the usual mix.
[The manual](../docs/scale.md) has its method and today's figures. This page has the tables that chose what to speed up, and how the benchmark came to be as it is.

The tables of the final code are [at the end](#the-final-code). Unless a section says otherwise, runs were on a virtual machine with 32 threads of an AMD EPYC and 128 GiB, which ran nothing else.

## The limits

The benchmark times the bare operations as it starts, and adds up those that this design cannot skip.

| phase | limit, s | counted as |
| --- | --- | --- |
| storm | 5.1 | Python's start; decoding each job once in the replica and once in its planner; one message for each server |
| cold start | 12.1 | Python's start, and each relay's 8,333 handshakes at 700 a second. The storm's work is done meanwhile. |
| power's return | 2.1 | agents boot over 2 s; one message for each |
| wide restart | 1.7 | a backoff of 1 s; seven messages for each server, and seven syncs |
| acknowledgement | 0.0002 | one sync of this disk, and decoding the job |

## Before the round's changes, and halfway

One run of each, under the profiler. A server has *finished* when its agent has accepted the new epoch, or its first orders after a boot, or has begun the wide job's new task.
The shares are of the leader's thread up to the 90% mark, by the kernel's count. A wait is put down to whichever process was busy meanwhile.

| source | phase | took, s | limit | servers: 50%, 90%, last | computing, sending, disk, waiting | why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| edabc1e3 | cold start | no start in 90 | 12.1 | all over 90 | 84%, 4%, 0%; 3% for a core, 3% the store, 3% agents, 3% others | None finished. Relays changed homes 43 times, and 12,417 agents fell back to replicas. |
| 35cb53a2 | cold start | 55.5 | 12.1 | 35.7, 51.4, 64.0 | 82%, 6%, 0%; 5% relays, 5% the store, 3% others | They reached their relays at 17 s and the others at 8, and then queued for the thread. Some were not up at 90 s. |
| 35cb53a2 | storm | 44.2 | 5.1 | 13.8, 14.0, 20.3 | 86%, 8%, 0%; 2% the planner, 5% others | 61% were behind one relay. The first start then waited for the planner, which spent half its 18 s on flows. |
| 35cb53a2 | power's return | 7.7 | 2.1 | 3.7, 6.3, 7.3 | 95%, 2%, 0%; 4% others | All were behind two relays. The leader was writing a snapshot. |
| 35cb53a2 | wide restart | 10.7 | 1.7 | 9.7, 10.5, 10.7 | 84%, 4%, 0%; 7% timers, 3% the planner, 4% others | There is no tail. The old tasks had ended by 2.5 s, and no new one began before 9.4. |

| 35cb53a2, typical and slowest 1%, ms | acknowledgement | start |
| --- | --- | --- |
| 10 jobs a second | 15, 31 | 45, 116 |
| with readers | 32, 206 | 91, 312 |
| across a failover | 48, 619 | 160, 2,403 |
| across the power cut | 30, 1,528 | 95, 15,312 |

The machines did not wait: the one thread was busy in every phase, and the disk never mattered. So the remedy was to give that thread less to do.

**edabc1e3 has only its cold start.** It never recovered from that by itself. In an earlier run, half its servers were back after 132 s, and nothing had started after 200.
The run in the table then ended on a garbled line of the profiler's, and there was no time for a third. Release 0.4, whose design is the same, stands in for it below.

## Before servers' returns were mended

ad0ef6bb (release 0.4) and c113c4fd ran in turn, three times each, with the same benchmark and no profiler. **Time limits cut five of the six runs short,** and 0.4's last two were given only some parts.
So rows have one to three figures. The host was crowded during c113c4fd's second and third runs and 0.4's third: their processors waited 372, 99 and 235 s in all, against under 5 in the others.

| | target | 0.4 | c113c4fd |
| --- | --- | --- | --- |
| cold start: first acknowledgement, s | | 43.8, 44.4, 42.2 | 22.0, 24.7, 30.2 |
| `cold_start_s` | 35 | over 60 in all | 31.8, 36.3, 42.6 |
| servers not up after 60 s | | 72,390, 78,335, 76,018 | 29,984, 47,443, 53,698 |
| `sinfo_s` | 0.5 | over 12 | 1.9, 1.3, 2.1 |
| `operator_squeue_s` | 5 | over 12 | over 12, over 12, 10.6 |
| `rest_cores` | 0.2 | 0.45, 0.76 | 0.30, 0.35, 0.41 |
| `wide_restart_s` | 5 | 16.9, 16.7 | 7.8, 10.7, 8.0 |
| `power_gap_s`; elections | 2; 0 | 2.3, 2.2; 0 | 1.0, 1.25; 0 |
| the hall is up again, s | | 5.3, 4.9 | 7.0, 14.2 (**worse**) |
| `readers_refused` | 0 | 8,578 | 1, 102 |
| `readers_ack_p99_ms` | 100 | 27,056 | 705, 3,061 |
| `failover_start_s` | 2 | 2.2 | 1.26, 1.53 |
| `storm_start_s` | 20 | over 60 | 24.5 |

None reached the checkers. The halfway run is the only one at this size that they have judged. It also had 300,000 `queued_elements`, a `command_ms` of 156 and a `replica_mib` of 2,944. Release 0.4 had 2,789 MiB.

| first run | phase | took, s | limit | servers: 50%, 90%, last | computing, sending, disk, waiting | why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4 | cold start | over 60 | 12.1 | all over 60 | 84%, 4%, 0%; 4% agents, 3% the store, 6% others | None finished, and 11,041 fell back to replicas. |
| 0.4 | storm | over 60 | 5.2 | all over 60 | 95%, 3%, 0%; 4% others | None finished. |
| 0.4 | power's return | 5.3 | 2.1 | 2.8, 4.4, 5.5 | 96%, 1%, 0%; 3% others | They booted last, and queued for the thread. |
| 0.4 | wide restart | 16.9 | 1.7 | 16.2, 16.5, 16.8 | 91%, 2%, 0%; 5% the planner, 3% others | There is no tail. |
| c113c4fd | cold start | 31.8 | 12.1 | 33.9, 42.6, 49.0 | 78%, 6%, 0%; 6% relays, 5% the store, 5% others | They reached their relays at 17 s and the others at 8, and then queued for the thread. |
| c113c4fd | storm | 24.5 | 5.1 | 14.4, 14.5, 14.7 | 85%, 9%, 0%; 3% the store, 5% others | There is no tail. For 10 s more the thread was 95% busy, and the planner 75%. |
| c113c4fd | power's return | 7.0 | 2.1 | 3.5, 5.9, 6.4 | 96%, 2%, 0%; 3% others | They booted last, and queued for the thread. |
| c113c4fd | wide restart | 7.8 | 1.7 | 7.0, 7.6, 7.8 | 77%, 4%, 0%; 5% the planner, 4% agents, 11% others | There is no tail. Nothing began between 1.7 and 6.7 s. |

| first run, typical and slowest 1%, ms | 0.4: acknowledgement | start | c113c4fd: acknowledgement | start |
| --- | --- | --- | --- | --- |
| 10 jobs a second | 21, 57 | 81, 160 | 14, 41 | 46, 129 |
| with readers | 15,764, 26,975 | none | 24, 705 | 73, 838 |
| across a failover | 699, 1,868 | 2,792, 6,313 | 28, 649 | 89, 1,334 |
| across the power cut | 30, 2,144 | 111, 5,575 | 27, 754 | 92, 4,806 |

**What stands in the way.** The thread is busy 81 to 98% of every phase, and phases take 2.6 to 4.8 times their limits. Under readers, a member of the store also uses 0.96 of a core.

**The worst is the cold start.** Every agent has the new epoch within a minute, and yet a third to a half of the servers are not up then. The cause was not traced.
The benchmark then pauses the agents and lets them back slowly, so it is not known how long the site would have taken by itself. That help took 100 to 110 s, and 61 to 87 for 0.4.

**131,072 servers** were refused by the cluster file, whose limit was 100,000. With that raised, one run on another such machine filled the site with 186,664 jobs.
Its cold start had the first acknowledgement at 42 s and the first start at 61. Half the agents had the new epoch at 58 s and nine tenths at 78, and 99,600 servers were not up at 80.
The leader computed 77% of that time and sent 10%. The site then did not recover in five minutes of help, in which, with the cold start, its 16 relays took a home 108 times.

**At 12,000 servers,** `bench/run scale` ran once for 0.4 and once for f10bbf1a. `starts` and `acks` ran side by side, and 0.4's host was crowded. `acks` hit a limit of 330 s for f10bbf1a, where 0.4 took 293.

| | 0.4 | f10bbf1a |
| --- | --- | --- |
| `storm_s` | 42.6 | 11.9 |
| `burst_s` | 2.16 | 2.02 |
| `converged_s` | 4.18 | 4.07 |
| `start_p50_ms`; `start_p99_ms` | 43; 103 | **52; 233** |
| `failover_s` | 1.63 | **1.98** |
| `disturbed_jobs` | 0 | **9** |
| `replica_mib`, in the failovers | 1,036 | **1,200** |

## The agents

100,000 agents with sockets and TLS took eight machines of eight cores. These had to fit beside the replicas on one.

| tried | result |
| --- | --- |
| A stand-in with the real state machine, inside its relay's process (the prototype) | It never leaves its relay. Cold starts then ended after about 98 s, which hid the collapse above. |
| The real `Agent`, in processes of 4,000, with its connection to a relay carried on a shared socket | 14 cores at rest. In an outage the agents' tries took all 32, and the leader waited for a core 22% of the time. |
| Agents wake together every 40 ms. A refused call takes a second. A relay sleeps through a handshake, and does not spin. | 7.4 cores at rest, and the leader waits for a core 1 to 3% of the time. Kept. The three were not timed apart. |

The halfway run reported 13 violations of P2: second attempts of jobs that allowed one. Their numbers were those of jobs submitted as the hall went dark, and a gang that is placed on a dead server is rightly withdrawn.
But the benchmark had not told the checkers that the hall was off. It now does, as a pause, which excuses only an attempt that never began. That run's records were not kept, and at 6,000 servers the scene did not recur.

## The question for separate machines

On one machine, a relay pays nothing for each agent's socket and TLS records, and each process of agents makes at most 50 real connections a second to replicas.
**Does a storm at 131,072 agents with real connections, all free to fall back to replicas at once, recover as quickly? And with the replicas 30 ms apart?**
`python -m bench.scale.relays_apart --storms` plays two storms on separate machines, so that the network can be slowed between them.

It has run only with 300 servers on one machine. The question is open. It was to be asked once the figures on one machine were met, and the storm still misses its target there.

## The question for a machine of its own

**Why are a third of the servers still not up a minute after a cold start, and why does a site of 131,072 never recover?**
Small sites do not show it, and a full one needs 32 cores that run nothing else. One such machine answers it, with profiles and logs.

That machine had 64 GiB, and its host took 5 to 30% of its processor time, which varied from run to run. All rows are single cold starts of one saved site, with 131,072 servers and 188,934 jobs.
So compare the rates and the counts, and not the seconds.

**The cause was the size of a bitmap.** A command for returning servers named them by one bit for each number from the first to the last. A relay's servers lie all over the site, so that was up to 16 KiB, however few they were.
And they became ever fewer: the room that one command freed was filled at once, split among the relays, so groups could only shrink. In the end a command stood for about seven servers.
The log allows a burst of 32 MB, and then 16 KiB an entry. The burst was gone in 30 s, at about 650 bytes a server. Reports then waited for longer than their 3 s, were proposed again, and queued behind their own copies.
On a small site the same bitmaps are short, and so nothing showed there.

| change, each on top of the last | servers that return in a second | outcome |
| --- | --- | --- |
| none (0dd64426) | about 450 | 85,872 not up at 150 s. The leader stood still over one entry that marked all servers, and its relays changed homes. |
| b58fcf12: the first digest, the indexes and telemetry make way in a *rush*; the marks go into several entries; 2,048 returns at once | about 450 | 100,178 not up at 130 s, with the host at its worst (**worse**). The hourly reading of usage fell into it, and stalled the replicas until relays left. |
| the same, and a ping does not judge again a status that awaits its turn | 1,100 | 79,523 not up at 120 s. The leader's queue grew to 5,198 proposals. |
| c188a207: a reserve of 16 MB for a rush, and 10 s before a report is repeated | 1,400 to 2,400 | 64,226 not up at 120 s. The reserve lasted 12 s. **Undone,** but for the 10 s. |
| 61e106fa: a bitmap keeps only its words that have bits, and an entry's room is filled at once | 3,500 to 5,000 | All but 61 were up at about 80 s, and the last at 102. The burst lost 0.5 MB, and no report waited. |

The parts of the second row were not timed apart, nor was the last row without the second. In the profiles the first digest took 9% of the thread before and under 1% after.
The indexes fell from 5 to 10% to under 1%, telemetry from 8 to 11% to under 2%, and the search for signs of life from 3% to under 1%.
That work is only put off. So the minute after a cold start is busier than it was, and `squeue` is slow in it.

**Wrong guesses.**

- That agents' back-off, the pace of joins or the benchmark's own processes were at fault. Nine tenths of the agents had their orders while two thirds of the servers waited for the log.
- That background work starved the log. The profile showed that work, and hid the cause: a leader that appends empty entries to earn bytes costs nothing. Counting the leader's queue and its spare bytes showed it.
- That replaying the log had used up the burst. Hence the reserve. The burst was whole at the election.

## The final code

Three whole runs of 661eeeb1 at 100,000 servers on a quiet machine, and one at 131,072 on the crowded one, under the profiler. All four reached the checkers, with no violation, and none needed help.
[The manual](../docs/scale.md#under-a-lighter-load) has those of their figures that no later run replaces, and the others follow here. Release 0.4 was not run again: it does not recover from this cold start by itself, and its figures are above.
The benchmark now waits up to 150 s for a cold start and 30 s for a command, and rests 45 s longer before the wide restart.

| | target | 100,000 servers | 131,072 |
| --- | --- | --- | --- |
| `cold_start_s`, from the start of replicas, store and relays to the first job's start | 35 | 34.5, 32.8, 33.2 | **60.6** |
| `cold_all_up_s`, until every server is up | | 51, 69, 56 | 111 |
| `storm_start_s`, from killing every replica to the first start | 20 | **26.4**, **24.3**, **23.5** | **36.3** |
| `failover_start_s`, the longest time with no start after the leader is killed | 2 | 0.6, 0.4, 0.7 | 2.3 |
| `wide_restart_s`, from a server's fence until the last task runs again | 5 | **8.0**, **8.6**, **7.5** | **9.6** |
| `replica_mib`, with its planner | 4,096 | 2,894, 2,904, 2,893 | 3,577 |

| servers | phase | took, s | limit | servers: 50%, 90%, last | computing, sending, disk, waiting | why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| 100,000 | cold start | 34.5 | 12.1 | 35.1, 42.5, 44.8 | 76%, 8%, 0%; 6% relays, 6% the store, 3% the planner | They reached their relays at 18 s and the others at 8, and then queued for the thread. |
| | | 32.8 | 12.1 | 34.0, 41.7, 44.4 | 77%, 6%, 0%; 9% relays, 5% the store, 2% the planner | The same. |
| | | 33.2 | 12.1 | 34.5, 47.2, 53.4 | 71%, 5%, 0%; 9% the planner, 8% the store, 3% relays | The same. |
| | storm | 26.4 | 5.2 | 16.0, 16.1, 16.3 | 85%, 8%, 0%; 7% others | There is no tail. For 10 s more the thread was 96% busy, and the planner 80%. |
| | | 24.3 | 5.3 | 15.7, 15.8, 16.0 | 83%, 9%, 0%; 8% others | The same. |
| | | 23.5 | 5.1 | 14.7, 14.7, 14.9 | 85%, 9%, 0%; 6% others | The same. |
| | power's return | 6.0 | 2.1 | 3.5, 5.4, 6.0 | 96%, 1%, 0%; 3% others | They booted last, and queued for the thread. |
| | | 6.6 | 2.1 | 3.7, 5.8, 6.2 | 95%, 2%, 0%; 3% others | The same. |
| | | 5.6 | 2.1 | 3.0, 5.0, 5.6 | 94%, 2%, 0%; 4% others | The same. |
| | wide restart | 8.0 | 1.7 | 7.1, 7.5, 8.0 | 77%, 5%, 0%; 7% the planner, 5% timers | Seven tenths were behind two relays. Nothing began between 2.1 and 6.8 s. |
| | | 8.6 | 1.7 | 7.8, 8.4, 8.5 | 81%, 4%, 0%; 4% the planner, 4% for a core | The same, until 7.4 s. |
| | | 7.5 | 1.7 | 6.8, 7.1, 7.5 | 76%, 4%, 0%; 6% the planner, 5% timers | The same, until 6.5 s. |
| 131,072 | cold start | 60.6 | 12.0 | 63.1, 78.7, 84.8 | 65%, 5%, 0%; 15% for a core, 6% relays, 6% the store | They reached their relays at 25 s and the others at 12. |
| | storm | 36.3 | 7.8 | 21.5, 21.7, 21.9 | 84%, 8%, 0%; 8% others | There is no tail. |
| | power's return | 9.2 | 2.1 | 4.8, 7.8, 8.8 | 89%, 2%, 0%; 7% for a core | They booted last. |
| | wide restart | 9.6 | 1.9 | 7.8, 8.5, 9.6 | 75%, 5%, 0%; 11% for a core | Half were behind two relays. |

| typical and slowest 1%, ms | acknowledgement, three runs | start, three runs | 131,072: acknowledgement; start |
| --- | --- | --- | --- |
| 10 jobs a second, a minute after the cold start | 20, 87; 28, 69; 24, 78 | 83, 170; 101, 208; 84, 181 | 52, 151; 152, 424 |
| with readers | 23, 140; 27, 220; 24, 121 | 73, 228; 80, 306; 69, 230 | 89, 384; 253, 1,449 |
| across a failover | 22, 594; 29, 711; 21, 672 | 84, 1,222; 118, 1,704; 87, 1,932 | 43, 1,850; 151, 3,309 |
| across the power cut | 28, 612; 29, 640; 21, 674 | 91, 3,474; 83, 2,749; 70, 1,889 | 50, 764; 201, 5,010 |

The first row is **worse** than c113c4fd's, and so are `rest_cores` (0.63 to 0.69) and `operator_squeue_s` (14 to 15). That run had first had 100 s of help, in which it caught up.

**At 12,000 servers** each ran once with seed 1, one after the other, on the crowded machine.

| | 0.4 | 661eeeb1 |
| --- | --- | --- |
| `storm_s` | 16.6 | 9.9 |
| `burst_s` | 2.11 | 1.74 |
| `failover_s`, killed; paused | 1.79; 1.43 | 0.72; **1.70** |
| `converged_s` | 4.47 | 3.90 |
| `start_p50_ms`; `start_p99_ms` | 48; 117 | 47; **137** |
| `disturbed_jobs`; `violations` | 0; 0 | 0; 0 |
| `replica_mib`, in the failovers | 992 | **1,124** |
| `ack_p50_ms`; `ack_p99_ms` | 22; 59 | **83; 312**, and again 21; 51 |
| `acks_per_s` | 2,239 | **1,653**, and again 2,581 |
| `replanned_without_fault` | 0 | **4**, and again 0 |

The part `acks` ran twice for 661eeeb1, before and after 0.4's run. The host took 1,330 processor seconds from the first, 600 from 0.4's and 570 from the second.

### What stands in the way

The thread is busy for 70 to 97% of every phase, and phases take 2.7 to 5 times their limits. The shares below are from the profile at 131,072 servers.

- **A storm is a replica's own start.** Loading the snapshot is 22% of its samples, and replaying the log 13%. The briefing of the planner then takes 9 to 10 s at 100,000 servers, beside the returning agents.
- **A snapshot takes about 45 s at 131,072 servers,** since its 2,000 chunks are written one after another. So the tail outgrows its 2 s. After the flood that fills the site it took 12 to 17 s to replay, and a storm a minute after a cold start took 56 s.
- **The last servers of a cold start** are agents that went to their second relay and now move back, about 300 a second. Each is silent for a moment. That is the 20 s between "nearly all" and "all".
- **An operator's `squeue`** costs the command 1.2 s. The rest is the replica's making of rows, which is not done ahead for the first two minutes.
- **Under readers** the survey of links takes 12% of the thread, and the requests themselves 14%. A member of the store uses up to 1.2 cores.
- **A flood uses up the log's burst.** While the site fills, that takes 80 s, and 375 proposals can then wait. In one of three fills at full size with this code a submission had no definite answer for 30 s, which ended the fill.
  Its logs were not kept. The likely cause is that clients and replicas repeat what is only waiting. It is not known whether these changes made that likelier.
- **The hourly reading of usage** falls a minute after an outage that spans the hour. On the crowded machine it took 3 s, which is when relays give up on a home.
