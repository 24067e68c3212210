# What stalled a replica

A replica is one thread. Whatever takes 50 ms in it is added to every request that is under way.

The figures are from `bench/run scale` on machines of 8 cores that also ran the store and the whole
load. They are single runs, made to find the next bottleneck, and such machines differ by up to a
factor of 2. [The final figures](../docs/scale.md) are repeated. b881c35 is the first commit that
the benchmark can drive.

## The problem

Throughput was never the trouble: the first run acknowledged 2,893 of the 3,000 submissions offered
each second, at 12,000 servers. The slowest requests were. At 500 a second the median took 7.6 ms and
the 99th percentile 555 ms. A median that low beside a tail that long means pauses, not load.

## Three kinds of pause

We found them by reading, and removed them together (ba2f8e4, 8c76721), so we cannot say how the
gain divides between them.

- **The garbage collector** walked the spec, profile and plan of every job. These are frozen and
  can be in no cycle, so they are now hidden from it, and it runs after 20,000 allocations and not
  700. With 100,000 jobs in the state, a full pass now takes 28 ms and finds 37,000 objects.
  We did not switch it off, or freeze the heap from time to time: connections do make cycles.
- **The view of the cluster** went over every server five times, and over every job's telemetry.
  Dashboards and Prometheus ask for it all day. The totals are now kept up as servers change
  (`core/census.py`), and only jobs that span servers are looked at.
- **Lists** of servers, links, usage and jobs are as long as the cluster is large. They are now made
  250 items at a time, from a copy that takes an instant because the records are frozen.

| | 3,000 before | after | 12,000 before | after |
| --- | --- | --- | --- | --- |
| `ack_p99_ms` | 45 | 14 | 555 | 41 |
| the slowest acknowledgement, ms | 219 | 27 | 955 | 115 |
| 99th percentile at 3,000 a second, ms | 483 | 55 | 5,113 | 742 |
| `start_p99_ms` | 19 | not run | 291 | 38 |

## Pings

Then a profile at 12,000 servers showed that about half of a replica's time went to agents that had
nothing to say: 4,000 pings a second, and a write for each answer. A ping and its telemetry now go
in one write, every 2 s and not every second (da19d3b). The 99th percentile at 3,000 submissions a
second fell from 742 to 77 ms, though the changes in [the storm](failover-and-storm.md) came between
the same two runs.

It has a price. An agent leaves a paused replica after 3.5 s at worst and not 2.5, and hears of a
new epoch up to 2 s late and not 1. At 3,000 servers, where there was time to spare, agents were
under the new epoch 2.6 s after a kill, and now 3.6 s.

## Two more pauses

Much later we sampled the leader 500 times a second at 12,000 servers, and looked for long runs of one
callback, not for large totals. Other replicas' telemetry came in batches of about 300, eight a second,
and each took up to 14 ms. A request passes through four turns of event loops, so many met one. Batches
now hold about 32. And the view of the cluster went over 3,600 jobs for its goodput, in about 17 ms.
Each job's terms are now worked out as it reports (both 8b308e0). The work is no less, only finer.

## Loading a snapshot

A fault run on an overloaded machine had two answers that took 7.8 and 10.1 s. We could not repeat them,
so we logged every turn of a replica's loop that took over 1.2 s. Apart from the faults' own pauses there
was one kind: a replica that had fallen behind decoded 32 chunks of a snapshot at a stretch, for 1.3 to
2 s when the history was full of bulky jobs. That is when requests are already waiting out their 4.5 s,
and a starved processor multiplies it. It now yields after each chunk, and 18 such loads showed no long
turn. Whether this caused those two answers is not known.

## One user against the rest

The overload run has one user who floods over 3,600 connections and never pauses, another with 300
stuck connections (half a request sent, or lists of servers asked for and never read), and several
hundred paused agents. Others submit 100 jobs a second.

The first rule counted requests under way, let one user have 1,024, and refused the rest at once.
It bounded memory and nothing else. A refusal costs nearly as much as an answer, and brings the next
request straight back. So now 64 of a user's requests are served at a time, one of them a list. The
others wait, at no cost, and are refused only after a second. An answer is sent within its user's
share, so those that nobody reads cannot pile up.

| the other users | 3,000 before | after | 12,000 before | after |
| --- | --- | --- | --- | --- |
| median, ms | 12,665 | 25 | 19,687 | 42 |
| 99th percentile, ms | 28,383 | 420 | 32,344 | 892 |
| never served, of 3,000 | 0 | 0 | 272 | 0 |
| leaders deposed | 0 | 0 | 2 | 0 |

The flooder was served better too: 81,421 jobs in 30 s at 12,000 servers, against 209.

So a flood shuts nobody out, but it is felt, most of all at its start. In a later run on a busy machine,
the others' median was 120 to 235 ms in the flood's first seven seconds, and 35 to 95 after that. That
is when the flooder's 3,600 handshakes come, which cannot be charged to a user until they are over.
We did not try a fixed rate for each user, since it would hold back a sweep on a
replica that has nothing else to do.

## Memory

The first run peaked at 1,049 MiB, and at 1,255 under overload, the planner's process included.
A queued job costs 1.9 KB. Three minutes of loops for each of 20,000 running jobs came to 86 MB, so
jobs within one server now keep one minute. The queue's bound went from 400 to 300 MB, which is
still 150,000 ordinary jobs.

The margin is thin, and a third of it is the planner: 176 MiB when it is empty, and about 350 with
100,000 queued. A full queue, a full history and a lost replica's agents all at once would not fit
in 1 GiB. The next step would be to keep queued jobs' specs encoded: a job is 530 bytes in a snapshot.
