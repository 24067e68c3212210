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
