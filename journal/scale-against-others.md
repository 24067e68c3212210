# Scale: against the first version, and against Slurm

One machine of 32 cores, 3,000 servers. The old and the new commit ran alternately, three times
each. To fit the time, the four parts of `bench/run scale` ran at once on 4 to 8 cores each, with
Slurm on 8 more, and faults came 30 s apart and not 45. So everything here is slower than in
[the final figures](../docs/scale.md). Every run is listed.

## b881c35 against 0ecd521

b881c35 is the first commit that the benchmark can drive. The newer benchmark drove both.

| | old | new |
| --- | --- | --- |
| `acks_per_s`, of 3,000 offered | 2,556, 2,578, 2,575 | 2,992, 2,995, 2,997 |
| their p99, ms | 6,668, 6,952, 11,833 | 458, 3,027, 2,364 |
| `ack_p99_ms` | 53, 70, 89 | 24, 130, 19 |
| `start_p99_ms` | 62, 66, 83 | 43, 250, 28 |
| `burst_s` | 1.8, 2.4, 1.7 | 1.7, 2.0, 1.4 |
| `failover_s` | 3.3, 1.8, 3.4 | 1.7, 1.9, 1.6 |
| `converged_s` | 7.2, 6.7, 6.9 | 4.0, 4.4, 3.6 |
| `storm_s` | 20.4, cut off, 19.2 | 8.8, 9.3, 8.4 |
| `disturbed_jobs` | 4, 0, 0 | 0, 0, 0 |
| `replica_mib` | 687, 650, 660 | 662, 668, 683 |
| others' median beside a flood, ms | 19,785, 19,726, 18,687 | 79, 99, 57 |
| others never served | 255, 238, 123 | 0, 0, 0 |
| leaders deposed by the flood | 4, 3, 5 | 0, 0, 0 |

The second new run was worse than any old one in `ack_p99_ms` and `start_p99_ms`. These are separate
clusters, so we suspect the machine, but we do not know. The burst and memory did not change beyond
their spread. A time limit cut off the failovers of one old run in its storm, and of one new run
before its verdict. All the others had no violations.

## b1c117f against cc73679

Before and after [the porters](porters.md), alternately, on 32 cores: 18 for 12,000 servers, and 14 for
3,000 at the same time. Each commit ran its own benchmark. The newer has more timed jobs, which is
harder. It also spreads its agents over more processes and lets the planner settle first, which is easier.

| | old | new |
| --- | --- | --- |
| 12,000: `failover_s` | 2.7, 2.4, 2.4 | 1.8, 1.8, 1.8 |
| `converged_s` | 14.3, 22.0, 22.1 | 3.8, 3.9, 3.8 |
| the slowest acknowledgement then, s | 13.9, 8.9, 9.3 | 2.8, 3.0, 2.8 |
| `storm_s` | 15.9, 16.7, 18.5 | 7.0, 7.3, 13.4 |
| the next acknowledgement in the storm, s | 3.9, 5.5, 5.3 | 5.6, 5.9, 7.9 |
| `disturbed_jobs` | 6, 0, 0 | 0, 0, 0 |
| `replica_mib` | 812, 909, 908 | 771, 828, 821 |
| 3,000: `converged_s` | 4.4, 4.3, 4.7 | 3.7, 3.4, 3.8 |
| the slowest acknowledgement then, s | 2.4, 2.4, 2.5 | 2.7, 2.7, 2.8 |
| `storm_s` | 6.6, 6.5, 7.4 | 5.1, 5.2, 5.5 |
| `ack_p99_ms` | 19, 15, 16 | 17, 14, 19 |
| the same at 3,000 a second | 158, 142, 1,978 | 39, 29, 101 |

Two things got worse. In a storm the first acknowledgement comes later, probably since agents now
arrive first. And a client waits longer for a paused replica. The third new run waited 99 s for its
host's processors, and the others under 3. No run had a violation.

## fa875c3 against its successors

Before and after [compressed and slower snapshots](snapshots-in-pieces.md), [finer
telemetry](what-stalled-a-replica.md) and [the storm's last second](porters.md). Old and new ran
alternately on an idle machine of 32 cores, two clusters at a time. The benchmark was the same, but for
a user's last try being cut short at its deadline. The new commit is 0f4e10d for the acknowledgements,
and 136a840 for the failovers.

| | old | new |
| --- | --- | --- |
| 12,000: `ack_p99_ms` | 40, 51, 26, 20, 28, 26, 22, 26 | 24, 21, 24, 24, 24, 26, 21, 23 |
| `acks_per_s` | 2,880 to 2,994 | 2,906 to 2,996 |
| `replica_mib` | 898 to 918 | 905 to 933 |
| a store member's peak, MiB | 404 to 512 | 218 to 248 |
| `failover_s` | 1.8, 1.7, 1.7 | 1.7, 1.8, 1.8 |
| `converged_s` | 3.9, 3.8, 3.8 | 3.9, 3.9, 3.8 |
| `storm_s` | 9.4, 8.8, 11.1 | 5.3, 8.2, 7.4 |
| 3,000: `converged_s` | 3.3, 3.7, 3.6 | 3.7, 3.7, 3.7 |
| `storm_s` | 3.6, 4.4, 5.2 | 3.3, 3.9, 3.5 |

No run disturbed a job or broke a promise. The old 40 and 51 ran together, and waited 176 s for their
host's processors, where no other run waited 6. Without them the medians are 26 and 24 ms, which is
within the spread. So on an idle machine we gained nothing there. The gains are in the storm and in the
store's memory.

The last commit, 9b1b6fd, with the allocator's new settings, ran against fa875c3 in the same way. Nothing
moved beyond its spread, but for the store's peak at 12,000 servers, from 380 to 521 MiB to 220 to 237.

| | old | new |
| --- | --- | --- |
| 12,000: `ack_p99_ms` | 22, 26, 22 | 22, 19, 21 |
| `replica_mib` | 905, 907, 929 | 904, 898, 904 |
| 3,000: `ack_p99_ms` | 17, 25, 20 | 21, 17, 20 |
| `start_p99_ms` | 64, 151, 43 | 33, 33, 134 |
| `burst_s` | 1.0, 0.7, 0.7 | 0.8, 0.8, 0.7 |

## Slurm

Debian's Slurm 22.05.8, with a primary and a backup controller, munge, one real `slurmd` for each
node, `sched/backfill`, `select/cons_tres` and `topology/tree`. Timeouts and scheduling parameters
were the defaults (`SlurmctldTimeout` 120 s). It was not tuned.

| | Slurm, 1,000 nodes, six runs | Slurm, 3,000 nodes, one run on a busy machine | Hocket, 3,000, as above |
| --- | --- | --- | --- |
| submissions a second | 291 to 387 | 230 | 2,992 to 2,997 |
| submission to running, median | 1.3 to 1.8 s | 1.6 s | 13 to 19 ms |
| the same, p99 | 2.8 to 3.0 s | 3.0 s | 28 to 250 ms |
| a burst of six-node jobs, p99 or last | 3.3 to 29.8 s, for 153 | 7.6 s, for 400 | 1.4 to 2.0 s, for 400 |

With 150 nodes on the busy machine, Slurm's next acknowledgement came 181 s after its primary was
killed, and 73 of the last 197 acknowledged jobs were gone. That is one run. Hocket took 1.6 to
1.9 s, and lost none in the two runs that were checked.

This flatters Hocket in three ways. Slurm started real processes, and Hocket's were stood in for.
Each Slurm submission was a new `sbatch`, 16 at a time, while Hocket's users kept their connections.
And Slurm's waits are mostly its default timers, which a site can shorten. It flatters Slurm in one:
its cluster was empty and its submissions were held, while Hocket's was full.
