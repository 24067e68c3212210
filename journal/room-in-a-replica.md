# Giving a replica room at 12,000 servers

[Cheaper reports](cheaper-reports.md) left `ack_p99_ms` at 29 to 127 and `replica_mib` at 1,023 to 1,086,
against targets of 50 and 1,024. Arrays, pools, fair share and limits were about to add to every job.

## Where the time and memory went

`py-spy` at 3,000 servers showed a flat profile under a flood: HTTP, decoding, admission and interning
each took 4 to 14%. But it cannot see the garbage collector. `perf` could, and on a leader that had
fallen behind, the collector took over 13%. It is set off by allocations and walks every request in flight, so it
takes most when there is least to spare. It had found only about 5,000 objects of garbage in a whole run.

A queued job took 1,950 bytes in a replica, half of them its spec, and 620 in the planner. A connection
takes 27 KB in a proxy, 21.5 of them inside OpenSSL. The planner's process is 190 MiB before it has a job.

## What was done

- **The collector runs at most every 2 s.** Its generations are Python's own. The planner's process now
  has the replica's other settings, so that its collector does not walk Numba's objects.
- **A queued job's spec is kept as MessagePack,** which makes a job 1,330 bytes. Reading it back takes
  about 8 µs, so a search of 100,000 queued jobs by name takes about a second, in slices. Large specs stay as
  objects, or a user could make each slice long.
- **Jobs within one server report every 30 s** after their first three reports, and without their single
  loops. They were two thirds of all reports. `hocket status` is that much older for them.
- A request that need not wait sets two timers fewer, and equal profiles are shared.

Without the packing, two runs at 12,000 servers gave a p99 of 31 and 30 ms, and 967 and 988 MiB. In them
we logged every pause of a replica. The only ones over 18 ms were the collector's, one in each run, of under 30 ms.
We did not measure the changes one by one. [The scale page](../docs/scale.md) has the final comparison.
There the closing check, which asks for every job again, took 25 to 27 s and not 10 to 14. Unpacking may be part of that.

## Not kept, or not tried

- **At most one entry every 10 ms** was the second of those runs. The leader used 0.53 of a core and not
  0.62, but the median rose from 13.9 to 15.1 ms and the p99 was the same. A busy leader makes larger entries anyway.
- **Dropping telemetry while behind.** A job's loops that are merged from only some of its servers look
  shorter, so it might get a new plan just after a failover. Not tried.
- **Loading compiled code without Numba's registries** saved nothing.
- The planner's learners hold 23 MiB for 3,200 jobs that span servers, and its run times 12. Both could be
  halved. Its queue still holds every job in full.
