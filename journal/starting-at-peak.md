# From a dead site to its first start

## The problem

At 100,000 servers with 145,000 running jobs, nothing started for 98 s after a cold start, and for 99 s or more after all replicas were killed. The log's tail took
up to 40 s, the planner's briefing 35, and digests 29% of the thread meanwhile. This page is about those. The agents' return is the other half.

The roofline is about 4 s: checking the store, and decoding 178 MB.

## Where the time went

A state with the usual mix was built by real commands, and each phase was timed in one process. The figures are processor seconds at 25,000 servers with 35,896
running jobs, from four alternate runs on a machine with a load of 60 to 110. Multiply by four for the full size.

| phase | before | after |
| --- | --- | --- |
| load the snapshot | 1.44, 1.47, 1.57, 1.85 | 1.16, 1.21, 1.23, 1.45 |
| of which decoding | 0.54 to 0.78 | 0.28 to 0.30 |
| the replica makes the views | 0.57, 0.74, 0.76, 0.85 | 0.44, 0.59, 0.65, 0.68 |
| the planner takes them in | 5.6, 5.6, 5.7, 6.2 | 1.05, 1.34, 1.40, 1.44 |
| the planner loads its compiled code, at any size | 1.6, 1.7, 1.7, 1.9 | 0.52, 0.56, 0.62, 0.63 |
| write and check a snapshot | 1.0 to 1.5 | 0.20 to 0.26 |
| a first digest | 0.86 to 1.28 | 1.12 to 1.40 (**worse**) |

## The briefing

The guess was that the replica's side was slow, and that columns on the wire would mend it. Nine tenths were in the planner, in NumPy calls on one element.

| change | gain by itself |
| --- | --- |
| Plain indexing for jobs of one or two servers. Jobs share their estimates of run time. The planner of CPU jobs counts trainings only when it has a job to place, and then all at once. Requests are interned by column. | The planner's 5.6 to 6.2 s became 2.1 to 3.1. |
| One compiled call notes a job's expected end. | 2.1 to 2.5 s, which is within the noise. |
| `RunningJobs`: trainings that only run come 250 to a fact, and skip the comparison with what the planner believes. | 1.2 to 1.5 s |
| A request is encoded as an array. | 29 MB became 13. |
| One compiled function returned a dictionary, whose methods Numba compiled in every process. | 1.1 s of each planner's start |
| NumPy starts one thread, and the planner no longer imports the state. | 0.35 processor seconds and 9 MiB |

Adopting all jobs by array operations was not built. It would be a second copy of `_run`, and the three arrays that it could fill were a fifth of a flat profile.

**Processor time was not the whole of it.** With real agents at 25,000 servers, a storm's first acknowledgement came after 8 s and its first start after 30. The briefing
yielded every 250 records, and sent 200 KB in each turn of the event loop. Those turns are long while agents return. So:

- A leader makes views for about as long as all else took in the last turn, and goes on while the planner takes in the last round. A fixed 5,000 in a turn came first (cb382f1c),
  but held up requests for 0.1 s on an idle leader too.
- A round goes through a file in memory, in one write.
- A new leader hears of every job's loops and flows at once, at about 0.3 ms each. They now go 100 to a round, between starts.
- Each start walked all silent servers five times. With nine tenths of 25,000 silent, 40 starts took 0.62 s, and now take 0.12.
- Learning a job's flows filled an array of all the site's servers. That was 4 s of the planner's 18 in a storm at full size.

The first three were not timed by themselves, since no quiet machine was free. With only the fixed long turns, one run at 100,000 servers on a quiet machine had its first
acknowledgement after 14.6 s of a storm and its first start after 44, and 24 and 55 s for a cold start. Half of the planner's time went on flows, which all came before the first start.

## Snapshots

A replica measures the processor time of each entry that it applies. The leader begins a snapshot between 1 and 2 s of that, going by how far the tail grew during the last one, and hurries from 2 s. An estimate from counts
of commands was not built: one command may now change a whole hall. The rule by bytes stays, to bound the store.

More snapshots had to be cheaper. Five sixths of one's cost was a second digest, to show that no record had changed in place. The digester now also keeps a sum of the
CRCs of the records as this process encodes them. The writer adds up the same over the bytes that it writes. So the check covers those very bytes, and is nearly free.
The periodic check of memory uses the same sum. It makes each digest of a record a fifth dearer.

A replica that loads a snapshot needs the entries after it, which the next one deletes. So the leader holds that back for up to 15 s, unless the log is long in bytes.

A replica's first digest hashes every record. It now takes only the thread's spare time, until the tail reaches 6 s. No snapshot is written before it is done,
so **for the first minute after a start the tail can exceed 2 s.**

Chunks of 256 KiB halved the writes, and broke backups, which store seven chunks in one write. They are 128 KiB again.

Matching a spec's texts against their patterns took 11 µs of a job's 20. Stored specs were checked as they came in, and are now read without that.

## The leader that fell on an idle site

The hourly reading of usage takes 0.8 s at full size, inside one entry, and twice that on a busy core. Every replica stalls on it at once, and followers counted their own stall
as the leader's silence. They no longer do. A simulated stall deposed the leader before and does not now. That this was the cause in the one real case is an inference.

## Acknowledgements

Three replicas with no agents, with each sync of the store delayed by 100 ms. The median in ms, from one run each:

| | 2 submissions a second | 20 |
| --- | --- | --- |
| etcd commits its database every 100 ms (kept) | 224 | 453 |
| once a second (3992ded0, undone) | 225 | 264 |

So an acknowledgement waits for the sync that is under way and for its own. Under load it also waits for the two syncs of the database's commit, twice.
Fewer commits would mend that. But the database is the witness that a member's log has lost its end, and it would then miss a whole second. **So the syncs are as they were.**

The round trips are one for etcd's quorum, and one each, two times in three, to reach our leader and etcd's: 2.33. Keeping both leaders on one machine would give 1.67.
It was not built, since every killed leader would then cost an election of etcd's too, which is most of a failover.

A submission costs each thread about 410 µs, against 390 in release 0.4 on the same machine (one run, side by side, with no agents). Its profile is flat: applying 15%, HTTP 16%,
digests and checks 12%, the readers' index 5%, and the planner's views 6%.

## Beside release 0.4

`bench/run scale --servers 4000 --load 0.4 --parts acks`, side by side on a busy machine, twice. The fill differs by chance, and left 0.4 about 80 timed jobs and this release none.
So the times favour this release, and only the memory can be compared.

| | 0.4 | at first | 0.4 | with etcd's `GOGC` at 50, and a smaller planner |
| --- | --- | --- | --- | --- |
| `store_mib` | 168 | **231** | 169 | 145 |
| `replica_mib` | 617 | **648** | 699 | 667 |
| `ack_p99_ms` | 362 | 80 | 266 | 116 |
| `acks_per_s`, of 1,200 | 1,196 | 1,197 | 1,193 | **1,132** |

Applying a task's start takes 190 µs for each server, against 120 in 0.4, and its end 500 against 390. Cheaper indexing has since won back about 30 µs of those.

## What stands in the way

- **Loading is one thread's work:** 5 to 6 s at full size, of which decoding is 1.2. The rest builds the indexes by `put_job` and `put_server`, at 16 and 13 µs a record.
  A second, bulk way to build them would have to be kept equal to the first.
- **A snapshot still encodes every record:** 1 s at full size, and as much again to compress and store. It falls due by the work done, so at rest it comes every few minutes.
  Layers of changed records would make it follow the change, but every checker of the store would have to know them.
- **Every 5 s a digest compares all records by identity:** 55 ms at full size, or 1% of a core. Following `Changes` instead would leave a write that bypasses them to the slower check.
- **Under a flood snapshots come every 5 s,** and each is of a state that is up to 5 s old. So the tail can then exceed 2 s.
