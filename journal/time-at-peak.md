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
