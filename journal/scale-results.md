# Earlier results of `bench/run scale`

[The scale page](../docs/scale.md) has the present figures, and says what each means. These are the ones
that it had before, newest first.

## After reports were made cheaper

**At 12,000 servers, `ack_p99_ms` and `replica_mib` meet their targets only on a quiet machine,** and
the second only just. These are alternate runs on a virtual machine of 32 cores, with three seeds, before
and after [reports were made cheaper](cheaper-reports.md). The planner changed too. The
machine's host was busy at times, so the first row says how long its processors waited for it in each
run of about 300 s. **Misses** are bold. No run broke a promise that it checks.

| | target | c5e9024 | bd2459a |
| --- | --- | --- | --- |
| waited for the host, s | | 2, 28, 33 | 21, 3, 50 |
| `acks_per_s`, of 3,000 offered | 2,000 | 2,876, 2,535, 2,586 | 2,023, **1,608**, **1,870** |
| their p99, s | | 1.5, 15, 13 | 19, 50, 23 |
| `ack_p99_ms`, at 500 a second | 50 | 29, **89**, **127** | **232**, **172**, **992** |
| the busiest replica meanwhile, cores | | 0.61, 0.75, 0.75 | 0.77, 0.75, 0.80 |
| running jobs that got a new plan meanwhile | | 0, 1, 2 | 4, 0, 2 |
| `most_queued` | 100,000 | 100,000 in each | 100,000 in each |
| `replica_mib` with that queue | 1,024 | 1,023, **1,086**, **1,028** | **1,163**, **1,148**, **1,163** |
| of which the planner | | 340, 343, 341 | 428, 405, 398 |

The other parts have had one or two runs each:

| | target | 3,000 | 12,000 |
| --- | --- | --- | --- |
| `failover_s` | 3 | 1.8 | 1.8 |
| `converged_s` | 5 | 3.65 | 4.2 |
| `storm_s` | 5, and 15 | 4.0 | 12.0 |
| `disturbed_jobs` | 0 | 0 | 0 |
| `start_p99_ms`, at 20 a second | 250 | 61 | **286**, 206 |
| `burst_s`, 400 jobs of six servers | 3 | 1.05 | 1.56, 1.43 |
| others' p99 beside a flooding user, ms | | 421 | not run |

The first four rows at 12,000 are at 06a96d4. The rest are from before both changes, at 1f6c63d or soon
after e508e5e.

- **A replica's one thread has little to spare.** Under 3,000 submissions a second it falls behind,
  where the first version (140f085) kept a p99 of 0.2 s and used 919 MiB. In the worst run, at 06a96d4
  with 52 s of waiting for the host, it managed **1,581** a second and took **1,123** MiB.
- **A few jobs still get a new plan without any fault,** in the minute after the cluster fills up.
- The soak, and the runs on separate machines, have not been repeated.

## Before that

Everything from here on was measured before those changes. Ranges are over
all the runs of each kind. No run broke a promise that it checks. The
machines were virtual, and their speeds differ by up to a factor of 2.

On one machine of 32 cores, shared between two such clusters:

| | target | 3,000 | 12,000 |
| --- | --- | --- | --- |
| `acks_per_s`, of 3,000 offered | 2,000 | 2,995 to 2,998 | 2,988 to 2,995 |
| `ack_p99_ms`, at 500 a second | 50 | 17 to 21 | 19 to 22 |
| `start_p99_ms`, at 20 a second | 250 | 33 to 134 | 58 |
| `burst_s`, 400 jobs of six servers | 3 | 0.7 to 0.8 | 2.1 |
| `replica_mib`, with its planner and proxies | 1,024 | 660 at most | 934 at most |
| `most_queued` | 100,000 | 100,000 | 100,000 |
| others' p99 beside a flooding user, ms | | 362 | 444 |

A range is of three runs at 9b1b6fd, and a single figure is one. With a fault test running beside it,
`ack_p99_ms` at 12,000 was 49. At earlier commits, machines of 8 cores that also ran the whole load gave
23, **55** and **208**. The last was losing much of its time to its host, and managed **1,528**
acknowledgements a second.

Failovers, on one machine of 32 cores, and on separate machines of 8 cores. Their round trip was set to
2 ms, and measured 3 to 4:

| | target | 3,000 | 12,000 | 3,000, apart | 12,000, apart |
| --- | --- | --- | --- | --- | --- |
| runs | | 4 | 4 | 3 | 3 |
| `ack_p99_ms` | 50 | | | 33, 46, **73** | 35, 40, **67** |
| `failover_s` | 3 | 1.6 to 1.7 | 1.7 to 1.9 | 1.6 to 1.8 | 1.8 to 2.1 |
| `converged_s` | 5 | 3.6 to 3.7 | 3.8 to 4.0 | 3.6 to 3.7 | 3.8 to 3.9 |
| `storm_s` | 5, and 15 | 3.3 to 4.0 | 5.3 to 10.3 | 3.8 to 4.1 | 6.2 to 10.5 |
| `disturbed_jobs` | 0 | 0 | 0 | 0 | 0 |

On one machine, three runs of each size are at 136a840 and one at 9b1b6fd. Those apart are at 86e5dbb.
`converged_s` is that of the paused leader. After a kill it is 1.6 to 2.4 s. In both slow runs apart, one
replica's machine lost 4 to 10% of its time to its host, but we did not show that to be the cause.

- `failover_s` runs to the end of the longest silence in the 12 s after the fault.
- `disturbed_jobs` counts every running job that gets a new plan or ends within 39 s of a fault,
  whatever the reason. A planner [now and then](learning-profiles.md) finds a profile a
  little wrong, with or without a fault. So in one earlier run it was **6**: one group, which got new
  turns 32 s after a storm. None was stopped.
- Under the flood nobody else went unserved and no leader was deposed. The flooder was told
  `retry_later`. The same run has stuck clients and hundreds of paused agents.
- A real agent uses 42 MiB and 0.1% of a core. The gate adds 26 to 76 µs to the median loop, by machine.
  Its p99 is under 100 µs on a fast one, but **up to 130** for a timed job and **194** for a free one on
  slower ones: see [the gate's cost](gate-cost.md).

## More replicas carry more agents

On separate machines at cc73679 or soon after, one run each unless there is a range:

| servers | replicas | `ack_p99_ms` | `converged_s` | `storm_s` | `replica_mib` |
| --- | --- | --- | --- | --- | --- |
| 12,000 | 3 | 33 to 41 | 3.9 to 4.1 | 7.3 to 10.3 | 922 |
| 12,000 | 5 | 64 | 3.8 | 8.1 | 738 |
| 24,000 | 3 | 50 | 6.7 | 42 | 1,397 |
| 24,000 | 5 | 45 | 4.8 | 25 | 1,101 |

Three replicas are enough for 12,000 servers, and five bring twice as many under a new epoch in time.
In the storms at 24,000 the machine that generated the load had no core to spare, and each replica had five
proxies, where it would now have three. Every replica applies the whole log and hears all telemetry,
so more of them do not raise the rate of submissions.

## The soak

100 short jobs a second, and two long ones replaced each second, on a machine of 8 cores that also ran
the load. The history of finished jobs is full after 15 minutes, and the soak goes on for 30 more. Every
run at 99ec06e, in MiB:

| minute | 16 | 20 | 25 | 30 | 35 | 40 | 45 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a replica, 12,000 servers | 879 | 881 | 889 | 887 | 890 | 887 | 887 |
| | 869 | 870 | 872 | 876 | 880 | 877 | 879 |
| | 876 | 879 | 879 | 885 | 885 | 886 | 886 |
| a replica, 3,000 servers | 598 | 601 | 601 | 601 | 603 | 602 | 604 |
| | 597 | 598 | 597 | 599 | 600 | 601 | 601 |
| a store member's disk, in the first run | 245 | 250 | 250 | 250 | 250 | 250 | 250 |
| its memory | 154 | 216 | 186 | 158 | 178 | 170 | 161 |

At 12,000 servers a replica gains about 10 MiB by minute 30, as its hash tables
[reach their final size](memory-that-creeps.md), and is flat after that. It holds 3 MiB more
while it writes a snapshot. A member's disk holds 61 MiB more while etcd changes its log file.
The first run of each size went on to minute 55, and ended at 889 and 603 MiB.

These machines were too small for quick answers at 12,000 servers: the p99 of acknowledgements was
**over 50 ms** in most minutes, and 116 at worst. At 3,000 it was 16 to 31.

## The runs up to release 0.2

At 12,000 servers, on a virtual machine of 32 cores that also ran the store and the load. Old and new ran
alternately, with three seeds, before and after [a replica was given more room](room-in-a-replica.md).
The new one also has arrays, pools, fair share and limits, which this load does not use. **Misses** are bold.
No run broke a promise that it checks.

| | target | old (1c22653) | new (404d575) |
| --- | --- | --- | --- |
| `ack_p99_ms`, at 500 a second | 50 | 29, 36, 34 | 29, 29, 28 |
| the busiest replica meanwhile, cores | | 0.61, 0.71, 0.72 | 0.57, 0.60, 0.58 |
| running jobs that got a new plan meanwhile | | 2, 7, 2 | 0, 1, 0 |
| `acks_per_s`, of 3,000 offered | 2,000 | 2,996, 2,459, 2,720 | 2,993, 2,980, 2,992 |
| their p99, s | | 0.7, 14, 10 | 0.2, 0.4, 0.9 |
| `replica_mib` with 100,000 queued, planner and proxies included | 1,024 | 975, **1,033**, **1,038** | 918, 906, 920 |
| of which the planner | | 340, 342, 341 | 341, 342, 341 |
| waited for the host, s, in a run of about 280 | | 1.6, 4.5, 3.6 | 1.4, 1.7, 2.7 |

One more run, at 64ccde0 with the mended planner, gave 26 ms, 2,991 a second and 913 MiB.

**The latest figures are at 8a6e9ae,** after most of [the fixes](cost-of-the-fixes.md). Two runs with one seed gave an
`ack_p99_ms` of 32 and 29, an `acks_per_s` of 2,989 and 2,991 with a p99 of 1.2 and 0.7 s, and a `replica_mib` of 934 and 943.
The busiest replica used 0.62 of a core.

The host was quiet. Where it waited about 30 s, an earlier version had an `ack_p99_ms` of **89** and **127**.
Where it waited 136 s, 4c3e1ae had **205**.

The other parts have had one run at each commit. At 30afdf0 it waited for the host for 19 s in 680, and at the others for about 4.
The starts were not measured at 8a6e9ae.

| | target | 30afdf0 | 4c3e1ae | 8a6e9ae |
| --- | --- | --- | --- | --- |
| `start_p99_ms`, at 20 a second | 250 | 81 | 112 | |
| `burst_s`, 400 jobs of six servers | 3 | 1.85 | 1.35 | |
| `failover_s`, to the end of the longest silence in the 12 s after a fault | 3 | 1.87 | 1.88 | 1.89 |
| `converged_s`, until every agent has the new epoch | 5 | 1.75 after a kill, 3.9 after a pause | 1.7, 3.8 | 1.6, 4.2 |
| `storm_s` | 15 | 7.6 | 6.9 | 9.0 |
| `disturbed_jobs`: running jobs that get a new plan or end within 39 s of a fault | 0 | 0 | 0 | 0 |

These were measured on earlier versions, and have not been repeated:

- **A flood.** Beside a user who floods and hundreds of stuck agents, the others' p99 was 444 ms. Nobody
  else went unserved.
- **The soak.** After its history was full a replica gained about 10 MiB, and was then flat at under 900.
- **Separate machines** of 8 cores failed over as quickly. Their `ack_p99_ms` was 35, 40 and **67**.
- **More replicas carry more agents.** At 24,000 servers `converged_s` was **6.7** with three and 4.8 with
  five. Every replica applies the whole log, so more of them do not raise the rate of submissions.

## After the attempt record, digests, shared environments and wide jobs

**The slowest acknowledgements got slower:** the median `ack_p99_ms` rose from 30.8 to 49.6, and every new run was worse
than every old one. These are all the runs of `bench/run scale --servers 12000 --parts acks --seed 770131`, on a fresh
machine of 32 cores. Old and new ran alternately. **Misses** are bold.

| | target | release 0.2 (9f4f987) | 5ab62010 |
| --- | --- | --- | --- |
| `ack_p99_ms`, at 500 a second | 50 | 35.0, 30.8, 25.3 | 48.9, 49.6, **51.8** |
| `ack_p50_ms` | | 17.4, 14.9, 12.5 | 17.6, 17.8, 17.6 |
| `ack_max_ms` | | 61, 44, 38 | 80, 84, 93 |
| `status_p99_ms` | | 30.7, 24.8, 22.0 | 43.8, 36.6, 38.4 |
| the busiest replica meanwhile, cores | | 0.65, 0.64, 0.57 | 0.68, 0.70, 0.71 |
| running jobs that got a new plan meanwhile | | 9, 0, 10 | 6, 5, 9 |
| `timed_jobs` | | 226, 236, 218 | 201, 217, 202 |
| `acks_per_s`, of 3,000 offered | 2,000 | 2,821, 2,988, 2,993 | 2,871, 2,710, 2,794 |
| their p99, s | | 7.8, 1.2, 0.14 | 2.3, 10.2, 5.2 |
| `replica_mib` with 100,000 queued | 1,024 | 953, 933, 923 | 950, 964, 953 |
| of which the planner | | 346, 345, 345 | 348, 349, 348 |
| `store_mib` | | 286, 267, 274 | 294, 297, 304 |
| `violations` | 0 | 0, 0, 0 | 0, 0, 0 |
| waited for the host, s, in a run of about 260 | | 3.4, 1.1, 1.4 | 1.0, 1.3, 1.2 |

The changes were not timed one by one, so the cause is not known. The tail grew more than the median, and reads slowed too.
That suggests a recurring long turn of the event loop.

## After warm planners and paced digests

All these runs were on fresh machines of 32 cores. "Waited" is how long the processors waited for their host in all. **Misses** are bold.

To fill the site only once, each run at 12,000 servers did the part `starts`, and then on the same site queued 20,000 jobs and took 500 submissions a second.
So the acknowledgements' figures do not come from `--parts acks`, and the flood of 3,000 a second was not repeated. The seeds were 481201, 481202 and 481203, in that order.

The first two columns ran alternately. **A limit of 300 s, set too short, ended all six of those runs,** and only the third of release 0.2 reached
the acknowledgements and the check of promises. Filling the site alone takes about 150 s. The last column ran afterwards on another machine, so it is no alternate comparison.

| | target | release 0.2 (9f4f987) | 78e1736f | 1f8e0710, which plans beside commits |
| --- | --- | --- | --- | --- |
| waited, s | | 1.1, 0.9, 1.2 | 1.1, 1.1, 1,801 | 677, 1.2, 1.7 |
| `burst_s` | 1.2 | **1.80**, **1.51**, **1.65** | **2.37**, **1.65**, **8.99** | **1.47**, **1.53**, **1.65** |
| `start_p50_ms` | | 29.9, 26.0, 31.2 | 37.6, 36.2, 222 | 32.1, 26.2, 33.9 |
| `start_p99_ms` | 250 | 87, 86, 87 | 142, 89, **3,519** | 112, 104, 82 |
| `ack_p50_ms` | | 15.1 | | 21.8, 17.3, 15.1 |
| `ack_p99_ms` | 50 | 32.5 | | **66.7**, 44.7, 31.9 |
| `ack_max_ms` | | 51 | | 176, 82, 85 |
| `status_p99_ms` | | 28.6 | | 51.9, 33.4, 25.8 |
| the busiest replica meanwhile, cores | | 0.55 | | 0.79, 0.77, 0.74 |
| running jobs that got a new plan meanwhile | | 24 | | 11, 0, 5 |
| `violations` | 0 | 0 | | 0, 0, 0 |

A burst takes about as long as in release 0.2. On a quiet host the acknowledgements' p99 is under its target again, but two runs do not show that it is
back at 25 to 35 ms. The slowest acknowledgement and the replica's processor time are still higher than in 0.2.

`bench/run scale --servers 17000 --parts wide` ran at 1f8e0710 before each of that commit's runs, with no baseline.

| waited, s | `wide_start_s` | `wide_start_cpu_s` | `wide_restart_s` | `wide_restart_cpu_s` | `wide_elections` | `replica_mib` | `violations` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16.5 | **12.4** | 11.24 | **20.48** | 18.07 | 0 | **1,938** | 0 |
| 17.3 | 5.35 | 4.62 | **11.14** | 9.50 | 0 | 1,299 | 0 |
| 0.3 | 4.85 | 4.17 | **10.78** | 8.84 | 0 | 1,286 | 0 |

Every restart missed its 10 s, with the replica's thread busy for over four fifths of it. The first run used twice the processor time for the same job,
and waited no longer than the second, so its cause is not known. In each run the job's history had eight or more lines for the one stop, each naming a lower task's exit.

The first run at 1f8e0710 went on to the part `placing`, with 140,000 queued. It is not known in which part of that run the host was overloaded.
The second is of `bench/run scale --servers 12000 --parts placing --seed 481204`. There was no third. Four of the six killed leaders missed the target.

| | target | 1f8e0710 | 26131d67 |
| --- | --- | --- | --- |
| waited, s | | 677 | 25 |
| the longest time with no start, with no fault, s | | 0.13 | 0.16 |
| while a rack is added | 0.5 | 0.41 | 0.32 |
| after each of three killed leaders | 2 | **3.01**, **2.66**, 0.40 | **2.16**, **2.32**, 1.35 |
| the leader's planner and a follower's, cores | | 0.47, 0.023 | 0.50, 0.020 |
| `replica_mib`, and its planner's part | | 1,217, 405 | 1,209, 404 |
| `violations` | 0 | 0 | 0 |

## After relays, ranges of sizes, the calendar and reports of use

**Acknowledgements are slower than in release 0.2, and miss their target.** The two ran alternately at 12,000 servers, on one fresh machine
of 32 cores, with the seeds 481201 to 481203. Each run filled the site, timed the burst, queued 20,000 jobs and took 500 submissions a second.
The steady starts and the flood were left out.

| | target | release 0.2 (9f4f987) | just before 5e511719, with its change |
| --- | --- | --- | --- |
| waited, s | | 3.3, 1.1, 1.3 | 1.0, 1.0, 1.2 |
| `burst_s` | 1.2 | **1.85**, **1.90**, **2.08** | **1.65**, **1.77**, **1.92** |
| `ack_p50_ms` | | 15.0, 15.0, 16.2 | 21.1, 23.5, 24.9 |
| `ack_p99_ms` | 50 | 32.8, 33.3, 35.1 | **57.4**, **70.3**, **78.7** |
| `ack_max_ms` | | 47, 169, 57 | 92, 92, 131 |
| `status_p99_ms` | | 28.8, 27.5, 29.5 | 48.9, 66.7, 78.2 |
| the busiest replica meanwhile, cores | | 0.65, 0.56, 0.60 | 0.79, 0.82, 0.85 |
| running jobs that got a new plan meanwhile | | 37, 1, 1 | 15, 57, 7 |
| `timed_jobs` | | 247, 216, 223 | 298, 279, 245 |
| `replica_mib` with 30,000 queued | | 757, 766, 765 | 864, 874, 871 |
| `violations` | 0 | 0, 0, 0 | 0, 0, 0 |

The cause is not known. The replica already used 0.74 to 0.79 of a core at 1f8e0710, on another machine. At 3,000 servers the leader's profile
is flat, and the comparison of states, which is new, has about 4% of it. One of 0.2 was taken at a load of 100 against 36, so the two
cannot be compared. Two more runs, one at 12,000 servers, were given up at a load of 80 to 130.

The part `placing` had begun to fail with "no job started in the new rack". The scheduler was not to blame. The benchmark's filter for
the agents of one machine left out servers that were added later.

## After telemetry in slices

[The changes](slow-acknowledgements.md#a-second-look-at-12000-servers) ran alternately with release 0.2 on a fresh machine of 32 cores, with the seeds 620301 to 620303.
The steps were those of the last section, but each wait for quiet was cut to 1 s, so more jobs were still being replanned.
The commit before the changes was not run there, so some of the gain over the last section may be the machine's.

| | target | release 0.2 (9f4f987) | 157d05d7 |
| --- | --- | --- | --- |
| waited, s | | 385, 1.1, 0.7 | 0.5, 0.8, 0.5 |
| `burst_s` | 1.2 | **1.55**, **2.03**, **1.59** | **1.92**, **1.80**, **2.29** |
| `ack_p50_ms` | | 13.1, 14.9, 12.6 | 14.6, 14.0, 14.1 |
| `ack_p99_ms` | 50 | 28.1, 31.8, 28.9 | 34.1, 28.5, 33.4 |
| `ack_max_ms` | | 70, 45, 45 | 51, 42, 50 |
| `status_p99_ms` | | 23.3, 24.5, 22.9 | 25.9, 23.8, 25.8 |
| the busiest replica meanwhile, cores | | 0.59, 0.66, 0.65 | 0.72, 0.74, 0.78 |
| the other two | | 0.46 to 0.51 | 0.61 to 0.65 |
| running jobs that got a new plan meanwhile | | 150, 159, 234 | 197, 178, 213 |
| `timed_jobs` | | 193, 231, 277 | 205, 176, 192 |
| `replica_mib` with 30,000 queued | | 747, 749, 746 | 852, 841, 851 |
| `violations` | 0 | 0, 0, 0 | 0, 0, 0 |

The acknowledgements meet their target, though the median p99 is 4.5 ms above that of 0.2. **The burst misses, and was slower than in 0.2 in two
of three pairs.** On a busy machine the leader's planner used 1.0 s of processor time during one, a quarter of it in learning running jobs' loops.

## The present figures

These are all the runs of 78ab9f4e, on fresh machines of 32 cores. **Misses** are bold.

### Starts, acknowledgements and the flood

**The flood and a replica's memory are worse than in release 0.2, in every pair.** The two ran alternately at 12,000 servers, with the seeds
620401 to 620403. A plain `bench/run scale` gives each part a new site. Here the part `acks` followed `starts` on the same one,
so it began with the burst's 400 jobs running. Every load, wait and limit was the usual one.

| | target | release 0.2 (9f4f987) | 78ab9f4e |
| --- | --- | --- | --- |
| waited for the host, s | | 18.0, 5.9, 1.4 | 4.9, 2.4, 1.4 |
| `timed_jobs` | | 230, 223, 236 | 199, 210, 245 |
| `start_p50_ms` | | 27.7, 25.8, 38.5 | 32.4, 30.7, 30.1 |
| `start_p99_ms` | 250 | 78.8, 101.9, 246.8 | 247.7, 140.9, 87.9 |
| `start_max_ms` | | 108, 229, 209,591 | 578, 224, 5,382 |
| `burst_s` | 1.2 | **2.05**, **1.91**, **1.52** | **1.68**, **1.57**, **1.47** |
| `ack_p50_ms` | | 14.9, 13.7, 13.4 | 15.7, 15.5, 13.6 |
| `ack_p99_ms` | 50 | 33.1, 34.8, 31.2 | 28.7, 34.8, 25.3 |
| `ack_max_ms` | | 53, 65, 49 | 38, 56, 34 |
| `status_p99_ms` | | 28.0, 25.9, 23.5 | 25.3, 28.0, 22.8 |
| the busiest replica meanwhile, cores | | 0.57, 0.58, 0.64 | 0.72, 0.70, 0.69 |
| running jobs that got a new plan meanwhile | | 9, 0, 17 | 30, 28, 0 |
| `acks_per_s`, of 3,000 offered | 2,000 | 2,933, 2,916, 2,995 | 2,608, **1,568**, 2,685 |
| their p99, s | | 1.4, 3.1, 0.18 | 13.0, 17.2, 7.9 |
| `replica_mib` with 100,000 queued | 1,024 | 937, 919, 931 | **1,091**, **1,176**, **1,075** |
| of which the planner | | 348, 345, 347 | 387, 385, 386 |
| `store_mib` | | 286, 257, 275 | 293, 309, 282 |
| `violations` | 0 | 0, 0, 0 | 0, 0, 0 |

The flood had not been run since 5ab62010, which took about 2,800 a second in 950 to 964 MiB. So the cause lies somewhere after that, and is not known.
The memory is a peak, and was highest in the run with the slowest flood, so waiting requests may be part of it. The planner accounts for 40 MiB.

With the third seed, a job in 0.2 had still not started when the benchmark stopped waiting. The new version's slowest took 5.4 s. Neither was looked into.

### One wide job

`bench/run scale --servers 17000 --parts wide` ran alternately with 22aab3e5, since release 0.2 lacks the part. The seeds were 620501 to 620503.

| | target | 22aab3e5 | 78ab9f4e |
| --- | --- | --- | --- |
| waited for the host, s | | 11.3, 2.6, 0.3 | counted with the next table's |
| `wide_start_s` | 10 | 5.53, 4.33, 3.99 | 3.25, 5.38, 4.25 |
| `wide_start_cpu_s` | | 4.85, 3.96, 3.68 | 3.05, 4.82, 3.80 |
| `wide_restart_s` | 10 | **11.14**, 9.72, **10.06** | **10.15**, **10.29**, 9.91 |
| `wide_restart_cpu_s` | | 9.30, 8.52, 8.51 | 8.24, 8.54, 8.44 |
| `wide_elections` | 0 | 0, 0, 0 | 0, 0, 0 |
| `replica_mib` | 1,536 | 965, 948, 945 | 945, 962, 942 |
| `violations` | 0 | 0, 0, 0 | 0, 0, 0 |

The two cannot be told apart. Neither repeated the restart of 8.3 s that an earlier version had on another machine.

### Failovers, placing and the planner

**No older version ran beside these,** for want of time. Each run followed one of `wide`, with its seed. They differ from a plain run at 12,000 servers in two ways:

- The wait for quiet at the end of the fill was cut from 60 s to 1. The later waits, before the first fault, were whole.
- `placing` followed `failovers` on the same site, once the fourth replica had been ended. So its replicas had been through a storm.

| | target | first | second | third |
| --- | --- | --- | --- | --- |
| waited for the host, s, in about 800 | | 89 | 29 | 3.6 |
| `failover_s`, after a kill and a pause | 3 | 2.20, 1.68 | 0.77, 1.73 | 1.79, 1.68 |
| `failover_slowest_ack_s` | | 3.77 | 3.44 | 4.31 |
| `converged_s`, after a kill and a pause | 5 | 1.67, 4.10 | 1.51, 3.95 | 1.71, 4.18 |
| `storm_s` | 15 | **15.46** | **21.92** | 11.89 |
| `storm_next_ack_s` | | 8.37 | 13.76 | 10.34 |
| the storm's slowest acknowledgement, s | | 12.23 | 22.27 | 12.39 |
| `storm_rejections` | | 5,880 | 15,196 | 4,226 |
| `disturbed_jobs` | 0 | 0 | 0 | 0 |
| the longest time with no start, with no fault, s | | 0.12 | 0.13 | 0.16 |
| while a rack is added | 0.5 | 0.27 | 0.35 | 0.36 |
| after each of three killed leaders | 2 | 0.35, 1.51, **2.13** | 1.48, 1.90, 0.57 | 0.93, **2.47**, **2.21** |
| the leader's planner and a follower's, cores | | 0.50, 0.024 | 0.50, 0.026 | 0.50, 0.028 |
| `replica_mib` with 140,000 queued, and its planner's part | | 1,279, 428 | 1,261, 425 | 1,277, 427 |
| `violations` | 0 | 0 | 0 | 0 |

**Every storm was slower than the 6.9 to 9.0 s of the last three before release 0.2.** The scale page shows the last of those, at 8a6e9ae.
The host was busier in the two that missed, but the worst storm was not in the busiest run. The cause is not known.

Each kill in `placing` now waits until all three members vote, so these gaps cannot be compared with the earlier 3.01 and 2.32 s.

`bench/run large_planner` ran while each site filled, and was over before any other figure was taken. Its figures are processor time.

| at 100,000 servers | target | two tiers | pods |
| --- | --- | --- | --- |
| `start_ms` | 50 | 23.05, 20.78, 21.05 | 12.51, 13.79, 12.65 |
| `wide_scattered_s` | | 0.59, 0.68, 0.77 | 0.66, 0.62, 0.69 |
| `wide_empty_s` | | 0.17, 0.15, 0.19 | 0.33, 0.32, 0.42 |

## The method

At most a twelfth of the agents share a process. The jobs' stand-ins start at once, loop under the real gate rule with jitter, and meet no network. Users
also read 50 statuses a second, and an operator looks at the whole cluster every 2 s. A cluster that is 90% full has over 5,000 jobs on 3,000 servers, or
about 21,000 on 12,000. One job in 24 spans racks, and 18 to 30% of those are timed. With 20,000 queued, the cluster fills up.

The faults begin when the planner has changed no plan for 30 s. In the storm the store runs on, and a fourth replica offers an old epoch to the store and to
every agent that calls. At the end every acknowledged job is asked for again. No node loses its disk, so a run says nothing about P10.

To see where a replica's time goes, run with `--keep FOLDER` and point `py-spy` at the process named in `FOLDER/PART/replica0/pid`.
