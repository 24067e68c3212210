# Making reports cheaper

Between 140f085 and bd2459a every server began to report its loops and flows. At 12,000 servers
`ack_p99_ms` went from 21 to 28 up to 82 to 174, and `replica_mib` from 915 to about 1,100. Reports were
the suspect, but nobody had profiled a replica at that size.

## What the profile showed

The first change was to send less. Flows go when they change, and not every 20 s. Loops go every 10 s,
unless the job is timed, has very short loops, or has just got a plan. After that, `py-spy` on the
leader at 12,000 servers and 500 submissions a second gave 3,116 samples in 19 s:

| | share of the samples | what was done |
| --- | --- | --- |
| merging and recording loops | 12% | A job's recent loops are rows of one array, and not tuples in a dictionary. |
| decoding entries | 4% | The leader decoded each twice, and a follower that was behind up to three times. Now once. |
| the recipe's regular expressions | 3% | Only the replica that takes a submission runs them. |
| a snapshot's first frame | 0.5%, but in one stall of about 57 ms | Servers and recipes are written in slices, as jobs were. |

Under a flood, young garbage collections took 10 to 33 ms, about twice a second on each replica. We
suspected the merger's tuples, but did not log the collector under a flood again.

In the planner's process a decoded request took 676 bytes. Sharing equal values makes that 367.

## Results

One run each, on a quiet host, with a profiler attached for part of it:

| | `ack_p99_ms` | `acks_per_s` | `replica_mib` |
| --- | --- | --- | --- |
| fewer reports | 75 | 2,813 | 1,093 |
| and arrays, slices and recipes | 30 | 2,853 | 1,071 |

The second run began its measurement 34 s later after the cluster had filled, and only the first was
profiled during it, so not all of the gain need be the change's. With everything, and the new planner,
three alternate runs gave a p99 of 29, 89 and 127 ms against 232, 172 and 992 at bd2459a. The two slow
ones had a busy host. [The scale page](../docs/scale.md) has the rest.

So the regression is only partly won back. Reports were a fair suspect for latency, but not the only
one, and they explain little of the memory: most of the 100 MiB saved is the planner's. A replica also
holds about 1.6 KB a job, and its three TLS proxies 220 MiB.

## Not kept, or not tried

- **Sharing the numbers in a replica's jobs** saved little of those 1.6 KB, and seemed to cost a
  quarter more time for each submission. Time is the scarcer.
- **Merging each job's loops on one replica only** would cut that work to a third. It needs an owner
  for each job that survives failovers, for about 6% of the leader's time by the profile.
- **Dropping telemetry while a replica is behind** is the next thing to try. It is about a tenth of the
  work in a flood, and nothing rests on it.

## What sending less costs

A free job's change of loop is heard of up to 10 s later, and its merged report can wait as long again.
Flows are no longer repeated soon, so a replica that has been away is sent them by the others. Any that
are lost in a briefer break between replicas stay missing there for up to 10 minutes.
