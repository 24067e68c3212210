# Where the time goes on a full site

`bench/run peak` is the main job of the scheduler at full size: 100,000 servers in 200 pods, 12 relays, one job of 16,384 servers and about 145,000 of the usual mix.
[The manual](../docs/scale.md) has its method and today's figures. This page has the tables that chose what to speed up, and how the benchmark came to be as it is.

All runs were on a virtual machine with 32 threads of an AMD EPYC and 128 GiB, which ran nothing else.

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

## At the round's end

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

It has run only with 300 servers on one machine. The question is open: it was to be asked once the figures above were met, and the time went on the run at 131,072.

## The question for a machine of its own

**Why are a third of the servers still not up a minute after a cold start, and why does a site of 131,072 never recover?**
Small sites do not show it, and a full one needs 32 cores that run nothing else. One such machine answers it, with profiles and logs.
