# More flows

## The problem

Under ECMP a job's own flows collide on a spine, and its whole burst waits for that link. On the 36 sites this was
the largest part of the network's loss: 1.5 points without stops, and 1.0 with. More flows for each pair of servers even
the load out. Each doubling is assumed to add 0.5% to a burst, so 16 flows cost a typical job 0.9% of its time. A Slurm site
can only give them to every job that leaves a rack.

## The design

- **The number is part of `Placement`.** So it is fixed for the attempt, validated with the servers, and known to a planner
  that adopts the job, with no new fact or command. In `Plan` it could have changed under a running job.
- **Pieces are priced with the most flows, and a whole draft with the number that costs it least,** of the usual number, its
  doublings and the bound. The search ends once the flows alone cost more than the best so far. So the queue and the mover
  no longer wait or stop for a collision that flows remove, and do count what the flows cost.
- **Where paths can be foreseen** (a known hash, probed or pinned), each number is routed in full.
- **Learning takes the cost out** of a report's burst, and a remembered speed keeps the flows that it was seen with.

## What it gains by itself

Goodput in one run of seed 0, with up to 16 flows and no other lever, without stops and with. One run of a site is good to about 0.3.

| | goodput | idle | own links | between jobs | cost of flows | decision, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| the 36 sites | 94.16, 95.16 | 4.20, 3.28 | 1.38, 1.09 | 0.16, 0.14 | 0.09, 0.08 | 33 ms at most |
| `tallow-blind` | 97.58, 98.68 | 1.41, 0.52 | 0.60, 0.22 | 0.13, 0.04 | 0.27, 0.24 | 30 ms |
| `tallow-mesh` | 98.88, 99.18 | 0.71, 0.40 | 0.02, 0.01 | 0.06, 0.04 | 0.32, 0.21 | 29 ms |
| `tallow-mesh-flows` | 98.01, 98.82 | 1.44, 0.58 | 0.41, 0.17 | 0.06, 0.01 | 0.08, 0.07 | 32 ms |
| `tallow-mesh-probed` | 98.86, 99.24 | 0.89, 0.45 | 0.12, 0.02 | 0.09, 0.04 | 0.05, 0.04 | 30 ms |
| those four | 98.33, 98.98 | | | | | |

Without the lever, medians of three seeds were 92.9 and 94.4 on the 36, and 96.8 and 98.1 on the four. So it gains about
1.3 and 0.8, and 1.5 and 0.9. The runs are not paired.

On `tallow-mesh` without stops, 60, 44, 129, 175 and 139 starts across racks got 1, 2, 4, 8 and 16 flows. On the probed
fabric 266 got one, 78 two, and 8 more than that.

## What is still lost

On the two worst of the four, without stops:

- **Own links: all of it is jobs whose matrix was a guess.** Jobs of a known recipe lost 0.00. On `tallow-blind`, three
  all-to-all jobs of 64 and 128 servers lost 0.58 of the 0.60. They overload all of a rack's links, which no number of flows mends.
- **Idle: 0.9 to 1.0 of 1.4 points pass while the head would fit in the idle servers,** but waits for a better place. Mostly
  that is a job of 16 or 32 servers. The other 0.4 is gathering.

Trials on those two, with all levers, without stops, as the mean of two seeds each:

| | goodput | idle | own links | between jobs |
| --- | --- | --- | --- | --- |
| as above, with ranges | 97.67 | 1.43 | 0.48 | 0.24 |
| **the fullest lane as a distribution (kept)** | 97.60 | 1.43 | 0.47 | 0.31 |
| and `FEAR` 1.5 for 3 | 97.38 | 1.40 | 0.57 | 0.47 |
| or a fragment priced 2.5 times as high | 97.77 | 1.44 | 0.48 | 0.15 |
| or held servers lent more freely (`DELAY` 1 for 4) | 97.81 | 1.38 | 0.42 | 0.22 |

The guess was that a planner which idles a point to avoid a tenth in collisions is too careful. It is not: less fear wins no idleness back.
The last two are within the noise, and were not kept.

With many flows, the fullest lane had been priced at its mean alone, so a job that fitted on average was thought to lose nothing.
Against 1,000 random draws for each of ten shapes, that mean was also up to 6% off, and the new one is within 2.3%. It gains nothing
that these runs can show. It is kept because the number of flows then follows `flow_cost`: before, a job got 8 however cheap 16 were.

With all levers, as medians of three seeds, the four fall short of the aim of 98.6 and 99.1. They are also below the single runs with flows alone,
and the cause of that was not found. The slowest p99 of a decision was 36 ms.

| | no stops | stops |
| --- | --- | --- |
| `tallow-blind` | 97.86 | 98.41 |
| `tallow-mesh` | 98.65 | 99.11 |
| `tallow-mesh-flows` | 96.97 | 98.88 |
| `tallow-mesh-probed` | 98.57 | 99.25 |
| mean | 98.01 | 98.91 |

## The libraries

Checked against the guide and sources of NCCL 2.32, and PyTorch's `ProcessGroupGloo`. **NCCL itself has not been run.**

- `flows_per_pair` counts rails and channels, which only the library knows. So the library gets a factor, by which the site's own setting is multiplied.
- `NCCL_IB_QPS_PER_CONNECTION` takes 1 to 128. Since 2.20 messages take the queue pairs in turn. `NCCL_IB_SPLIT_DATA_ON_QPS` is left alone, since it costs latency.
- `NCCL_NSOCKS_PERTHREAD` alone does nothing on most cards: the guide gives one thread as the default, and the source none. Two clouds have
  defaults of 2 threads of 8 sockets and 4 of 1. Setting the threads, to at least 4, lowers neither.
- Variables prevail over nccl.conf. So the agent reads the site's file, and the client the user's.
- Gloo connects once for each name in `GLOO_SOCKET_IFNAME`, and gives whole collectives to those connections in turn. So only a job with several
  under way gains, as DDP's buckets are.
- All ranks must name as many interfaces, and Gloo takes an interface's first address. So agents report an interface only if that address is their own,
  and a job gets the variable only if all its servers have one.
- Gloo connects every rank to every other, also for the side groups of an NCCL job. At 16 flows, 1,024 ranks would need 16,000 sockets each. Hence the bound of 256.
- A job must not pass what it was given to a job that it submits, where it would count as the user's own, nor through `srun` to a server with another interface.
  The agent lists what it set, and the client drops what is unchanged.

A number that a program sets for itself prevails too, but the planner does not know of it. Nor does it know that a Gloo job which names one interface has one flow.
Where flows are seen, it then plans from those.

## In the lab

`bench/run flows`: DDP on Gloo, from a batch script through `srun` and `torchrun`, on the kernel's ECMP. Three starts of each kind alternate.

| four spines, at a load of 35 to 80 | a step, in ms |
| --- | --- |
| one flow | 876, 875, 876 |
| the planner's choice, which was 16 | 436, 459, 429 |

| one spine, at a load of 20 to 40 | a step less its compute, in ms |
| --- | --- |
| 1 flow | 200, 186, 195 |
| 4 | 177, 178, 181 |
| 16 | 178, 178, 180 |

Four flows are faster than one even on one link, probably since Gloo starts two workers for each. From 4 to 16 a doubling costs 0.1%, which is within the noise.
That is TCP at 0.2 Gbit/s, and says nothing of a card's queue pairs. The first run of the benchmark gained nothing, because its servers were
only 1.28 times as fast as a link, and the planner guessed that the job would fit.

## The default

A new live site allows four times its usual flows, and a workload none unless it says so. Four is the number of threads that NCCL's guide suggests for sockets, and
keeps small what a wrong `flow_cost` can lose. An upgraded site keeps its jobs' settings until an operator runs `hocket max-flows`.
On `tallow-mesh` without stops, a bound of 4 made 98.47, against 98.88 with 16.

## New ports were not built

Steering picks a port by NAT at a connection's first packet. The peer knows a TCP connection by that port, so it cannot change later, and neither Gloo nor NCCL's
sockets connect again. Linux can redraw a live connection's IPv6 flow label, but agents and the lab see only IPv4. A live queue pair's port can be changed only
inside the job, on a card that the lab does not have. Nothing was tried on real sockets, so more flows are the only lever. The most that new ports could add is about
the cost of flows above: 0.1 point on the 36 sites, and 0.2 on the four.

## An independent check

### The libraries' settings

From NCCL's source (2.32), and from runs of Gloo. These replace what "The libraries" says where they differ.

| found | now |
| --- | --- |
| Gloo waits until its timeout if one rank names one interface and another four. A script that named one on its first server only would get there, and `${GLOO_SOCKET_IFNAME:-ib0}` lost its default. | A job whose script sets or unsets the variable gets no more names. |
| Servers with different lists of interfaces got different counts. Some launchers also copy one server's names to all. | All of a job's servers must have the same list. |
| NCCL makes the queue pairs for each of up to 8 merged ports, in an array of 128. We gave up to 128 for each. | At most 16. |
| Nothing bounded NCCL for a wide job. An all-to-all of 1,024 ranks over TCP would start about 16,000 threads in each process. | Sockets times ranks stay within 1,024. Queue pairs fall from 16 at 1,024 ranks to 4 at 4,096. These bounds are estimates. |
| A job that set 4 threads of 4 sockets was planned with 16 flows, and had one queue pair. | It gets queue pairs, and keeps its sockets. On TCP the planner sees the true flows. |
| `echo NCCL_IB_QPS_PER_CONNECTION=$NCCL_IB_QPS_PER_CONNECTION` counted as a setting, and `unset` and `:=` did not. | The reverse. |
| A bound of 5, with 2 as the usual number, gave 6. | The factor is rounded down. |

The planner knows of none of these bounds, so it expects too much of a wide job's flows. Each name costs Gloo three threads in every group.

Real Gloo jobs ran on a probed lab with pods: through `srun` and `torchrun`, with a name on one rank only, and with a restart after a change of leader and of the bound.
A step's container gets the variables.

### The simulator

The definition was written afresh, and each start of eight decision logs was run alone against it: hashed and probed, with pods and without,
under `hocket` and `tidy+flows+ranges`. No slowdown differed by more than 2e-13. Bounds, spines, ranges and early stops were all valid.

### The stream: the lab was wrong

The lab's own starts were replayed in the simulator, without their timing. Most of the gap was in wide all-to-all jobs with 16 flows.
Each rank sent 144 packets of 460 bytes every 12 ms, so headers took 14% more of a link, and the processor fell behind.
One such job of ten servers, whose burst the model stretches by 1.22, at a load of about 115:

| flows | 1 | 4 | 16 |
| --- | --- | --- | --- |
| before | 1.22 | 1.25 | 1.49 |
| links count only payload | 1.22 | 1.23 | 1.55 |
| and a rank with over 40 flows takes longer steps | 1.22 | 1.24 | 1.21 |

The first change alone did not help at that load. The second was not tried alone.

| `hocket`, at a load of 30 to 130 | goodput: lab, simulator | efficiency while looping: lab, replay |
| --- | --- | --- |
| before, 3.5 minutes, stream 0 | 88.6, not run | 92.4, 96.3 |
| stream 1 | 89.4, not run | 92.2, 94.9 |
| after, the full 13 minutes, stream 0 | 92.6, 94.7 | 97.3, 97.9 |
| stream 1 | 94.9, 94.4 | 97.3, 98.2 |
| stream 2 | 90.7, 94.7 | 97.6, 98.1 |

The median error is 2.1 points, and **one stream of three is 4.0 off**. Its network explains 0.6, and the start of its processes, which is not simulated, 1.0.
The rest lies in different decisions. Seeds of the simulator alone differ by up to 2.6. No job was stopped.

### Timing on `narrow`

Means of 12 seeds, timed and untimed. A gain's standard error is about 0.14.

| | no levers | levers |
| --- | --- | --- |
| before the queue backfilled by claims | 95.17, 93.91: 1.26 | 95.13, 94.26: 0.87 |
| at 189d16aa | 94.81, 93.82: 0.99 | 95.17, 94.37: 0.80 |
| at 005c9949 | 94.81, 93.84: 0.97 | 94.95, 94.01: 0.94 |

So timing gains just under a point, and the 0.54 of three seeds was low by chance. Backfilling by claims (b772f474) cost the timed planner 0.36 without levers, all in occupancy.
On 12 fresh `narrow` workloads with levers the gain is only 0.54, with an error of 0.23.
