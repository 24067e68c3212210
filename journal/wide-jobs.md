# Wide jobs and large clusters

## The problem

One job of 6,144 servers deposed leader after leader, and at 16,384 a replica reached 9 GiB and nothing started.
Once a report cost the same at any width, four causes were left.

1. Each change to a job sent every server all its peers, in one turn of the event loop. With 16,384 long names that is
   727 KB a message. A start has three such messages to each server, so 36 GB in all.
2. `HOCKET_ADDRESSES` passed Linux's 128 KiB, and Slurm's node lists passed the 256 KiB of a step's request.
3. The first entry held the whole cluster: 8.1 MB for 100,000 named servers and 64 spines. The store takes 1.5 MiB.
4. A look at the links went through every pair of an all-to-all job. It took 1.8 s at 1,024 servers and 6.2 s at 2,048.

## Peers: once, and in slices

The list is packed once and sent once on each connection, by the two ends of the connection. Neither state machine knows
of it, and a new connection starts afresh, so there is nothing to recover. Jobs of up to 32 servers keep their peers
inline, which saves them a message. Servers are told 128 to a turn of the event loop.

`bench/run scale --servers 2050 --parts wide`, on 32 cores with a load of 19 to 86. The first and last rows ran
alternately. Each change was switched off by its constant. Without the list sent once, the stand-in agents also decode and
record more, so the processor time is the fairest column.

| | `wide_start_s` | a replica's processor time for it, s | `wide_restart_s` | `replica_mib` |
| --- | --- | --- | --- | --- |
| neither | 1.94, 1.42, 1.16 | 0.76, 0.82, 0.83 | 4.61, 3.35, 3.40 | 563, 570, 562 |
| slices alone | 2.56 | 0.95 | 4.51 | 441 |
| sent once alone | 0.95 | 0.36 | 3.22 | 361 |
| both | 0.77, 0.45, 0.48 | 0.36, 0.38, 0.33 | 2.96, 2.30, 2.48 | 342, 339, 340 |

Slices save no time, but bound a turn and the buffers. No run at this size had an election, with or without them.
One run of both at 4,100 servers gave 1.6, 0.82, 4.2 and 441, also with none. A restart includes a backoff of 1 s.

At first the full size ran only in one process: one replica that held all 17,000 sessions, with stubs for agents, and no TLS, store or
telemetry. These are processor times of one run, stubs included, for a job of 16,384 servers.

| | ring | all-to-all |
| --- | --- | --- |
| start, s (of which the planner) | 5.1 (1.3) | 8.6 (4.3) |
| restart, s | 9.9 (1.0) | 11.8 (3.3) |
| the leader's longest turn, s | 0.34 | 0.22 |
| the list, to each server | 58 KB | 54 KB |
| any other message | 350 bytes | 350 bytes |
| memory, with the planner | 396 MiB | 399 MiB |

At first these times were nearly twice as long, because the tests' store applies each entry to a state of its own.
A restart is three reports from each server, and its profile is flat. To go further, reports would have to be merged
before the log.

A launch names at most 64 lost peers. A bitmap would still grow with the job. Shims need the list only to go on before
`all_held` comes, so a job that loses more waits for that.

## Variables

A variable is left out only where Linux would refuse it, so no program that ran before loses one. Cutting it short would
have given a wrong answer. `HOCKET_SERVERS_FILE` is there at any width, so code that reads it can be tried on one server.

`srun` sends a long node list as node ranks, and the shim writes the names. Leaving out only the lists that equal the
job's would have failed for a step on all nodes but one. Nodes in a random order make no ranges, and take about five
bytes each.

## The cluster in pieces

Compression alone would only have moved the limit: 100,000 random names still take over 1 MB. Splitting an entry over
several keys would have changed the one guarded write, and backups. So a large cluster is compressed and logged in pieces,
each in an election of its own, and nobody leads until the last. Three real replicas with that cluster logged five pieces
in 1.8 s, and acknowledged a job 7 s after they were started. Without the pieces they elected nobody, and now log that they
cannot append.

## Links

An all-to-all of more than 129 servers is summed by rack and spread over the spines, as the unlisted part of a measured job
already was. That takes 6 ms at 2,048 servers and 42 ms at 16,384.

## An independent check

Real labs on loopback ran one job on all their servers. Each case ran once. Faults were a killed and restarted leader
and every 13th agent, just after a submission, a requeue or a cancellation, and during a step.
The figures are the most sockets that any child of an agent had open, listeners included. They were sampled with pauses
of 10 ms, so a peak may have been missed, and they leave out the calls that a shim's messenger makes.

| servers | cancelled | saved and started again | a script with `srun` |
| --- | --- | --- | --- |
| 40, with faults | 25 | 32 | 33 |
| 100 | 39 | 46 | 37 |
| 140, with faults | 34 | 41 | 48 |

Every task started once with the same list of servers, every trainer saved, and `srun` printed each task's line.
With 70 of 100 servers killed and fenced, the job failed, and no script ran its next command.

A restore between two pieces was wrong. `Restored` was logged with the next piece, when the state had no servers yet,
so none was marked as restored. It now follows every piece. Marking servers in `bootstrap` would have repeated the restore's rules.

## The full size, with real replicas and agents

`bench/run scale --servers 17000 --parts wide` runs one job of 16,384 servers. These are all six runs, in order, on a fresh
machine of 32 cores that also ran the store and all the agents. f76d8b17 is the first commit with this part, so it is no
baseline for the changes above. The machine's host was busy throughout, and overloaded in the first two runs. The third column
says how long the processors waited for it in all, in a run of 98 to 162 s. A quiet host gives 1 to 4 s. **Misses** are bold.

| commit | seed | waited, s | `wide_start_s` | `wide_start_cpu_s` | `wide_restart_s` | `wide_elections` | `replica_mib` | `violations` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| target | | | 10 | | 10 | 0 | 1,536 | 0 |
| f76d8b17 | 671750 | 899 | **56.47** | 35.18 | **19.37** | **2** | **2,217** | **1** |
| 8cc1a13d | 384104 | 410 | **33.84** | 23.08 | **41.94** | **1** | **1,854** | **1** |
| f76d8b17 | 949312 | 65 | **11.32** | 9.71 | **16.35** | 0 | 1,460 | 0 |
| 8cc1a13d | 326839 | 45 | 9.45 | 7.32 | **15.39** | 0 | 1,317 | 0 |
| f76d8b17 | 773217 | 70 | **13.14** | 10.54 | **15.45** | 0 | 1,492 | 0 |
| 8cc1a13d | 252511 | 96 | 6.65 | 5.12 | **15.99** | 0 | 1,228 | 0 |

Every restart missed its target. In the last four runs it stayed within a second while the start varied by a factor of two,
so a quieter host alone is unlikely to meet it.

**The first two runs failed the check of P2.** It said "job 2, attempt 3, ran, though its user allowed 2" at f76d8b17, and the
same of attempt 4 at 8cc1a13d. It found no rank that started twice, and no attempts that overlapped. At 8cc1a13d attempt 3
never ran, or it would have been named too. The runs' records were not kept, so it was reproduced twice, with the job's history.

| how | the history | tasks that began |
| --- | --- | --- |
| 500 servers: a twelfth of the agents paused for 32 s, and the leader for 5 s | attempt 1 withdrawn after 21 s, since a server "went silent before any task had started" | none of attempt 1; all of 2 and 3 |
| 8,200 servers: everything on two cores for 60 s, with three elections | the same, after 21 s | likewise |

Both gave the same message, and in both the job had run twice, as its user allowed. So the scheduler kept P2, and the checker's rule
was right too. The benchmark misled it: it said that every job had one server, and recorded no faults. It now gives the real width,
and each connection that an agent loses, by the agent's own account. An attempt is excused only if no task began, none was told
to, and one of its own agents lost its connection meanwhile. Any fault will do if some were never told of it, as in the fault run.

At first a lost connection was recorded as a partition. An independent check found that too lax: it also excused an attempt that had
run, of a job with restarts, whenever a replica died. It is now recorded as a pause, which excuses only a withdrawal.

## Orders before answers

With 128 servers to a turn, the first servers' answers filled the turns, and the last servers were told late. These are runs at
6,000 servers with a load of about 60, so the processor times of a replica are the fair columns. The first two rows ran side by side.

| servers a turn | `wide_start_cpu_s` | `wide_restart_cpu_s` | `replica_mib` |
| --- | --- | --- | --- |
| 128 | 1.19, 1.10, 1.22 | 2.27, 2.85, 2.79 | 527, 523, 531 |
| 1,024 | 0.92, 0.92, 0.93 | 2.09, 2.34, 2.21 | 736, 734, 741 |
| 128 that get the list of peers, or 1,024 others (**chosen**) | 0.79, 1.09, 1.11 | 2.19, 2.35, 3.63 | 522, 527, 537 |

So the chosen one gains a little in a start, and nothing that is sure in a restart, whose slowest run took 10 s. The work is the same, but more of it comes after the last task
has begun. Leaving a server's indexes alone when its record is unchanged gained up to 5 µs of a report's 30, which is within the noise.
Applying a restart costs about 100 µs for each exit, 26 for each ready task and 36 for each start: 2.7 s at 16,384 servers.
The full size was not run again.

## What is left

`hocket fence` probes its servers in turn, for 0.5 s each. It took 20 s for 28 servers and 42 s for 70.

## Names

Each agent looked up every peer, to tell its job's sockets from others, so a start cost the name server the square of the job's
width. Looking up fewer would miss traffic, and a replica may not see the names that servers do. So each agent looks up its own name
as it starts, and the list of peers carries the answer. Where that is loopback, as on Debian, it takes the address by which it reaches
a replica, if that address has its name. Otherwise its peers look it up as before. An address that changes needs the agent restarted.

## The list of peers, once for each proxy

A replica copied the list of peers to its proxies once for each of its agents, which is the square of the width. Both ends of the mux now keep the last 32 large pieces,
and a repeat is sent as a number. These runs at 17,000 servers were made in this order, with other work on the machine. A second run of the old code was stopped to make room,
so there are not three of each.

| | load at its end | `wide_start_s` | `wide_restart_s` | `wide_restart_cpu_s` | `replica_mib` |
| --- | --- | --- | --- | --- | --- |
| once for each proxy | 40 | 4.31 | 8.33 | 6.40 | 972 |
| once for each agent | 55 | **133, at the fifth attempt** | **not in 180** | | |
| through three relays, while 14,000 agents were sent back to them | 33 | 4.13 | **10.57** | 8.18 | 743, and 723 in a relay |
| once for each proxy | 29 | 4.32 | 8.27 | 6.46 | 951 |

In the failed run agents lost 240,000 connections, most for unanswered pings, and there were three elections. The others had no election and no violation.
What is left of a restart is flat: applying entries is a fifth of the thread's samples, and no other function is over a tenth.
