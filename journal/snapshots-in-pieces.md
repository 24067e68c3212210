# Snapshots in pieces

## The problem

A snapshot of a full queue is tens of megabytes, and the leader must go on acknowledging within
50 ms while it writes one.

## Options

Measured with 12,000 servers and 120,000 queued jobs, 45 MB encoded, three runs on a busy machine.

| | longest stall, ms |
| --- | --- |
| encode it all at once | 253, 125, 190 |
| copy the list of jobs, then encode 256 KiB between writes | 9.3, 7.1, 5.9 |

The second needs jobs that never change in place. So jobs and servers are frozen records, replaced
whole. A job holds only counts of its started and gone ranks, and each rank is kept with its server.
Otherwise a report from one rank of a large job would copy a list of all its ranks.

Forking a child to write the snapshot was not tried. It would need its own connection to the store,
and reference counts would make it copy most of the memory anyway.

## Cost

Loading that snapshot took 3.6, 2.5 and 3.7 s. Applying a submission took 28 to 50 microseconds,
encoding included. The state was estimated at 194 MB by the rule that bounds the queue, and the
process had grown to 219 MiB.

At first a snapshot was written when the log since the last one outweighed it. That at most doubled
what the store was sent, and a restart replayed at most as much log as it loaded snapshot.

## Compressed, and twice as often

In a slow storm at 3,000 servers, replicas took 1.5 to 2.1 s to load the snapshot, and then 0.9 s to
apply the log. Timed alone, a snapshot of 7.4 MB took 0.29 s, two fifths of it in fetching it through
etcd's JSON. As much log took 0.53 s. And zlib at its fastest left a seventh of the snapshot, for 4 ms
a megabyte, and 2.5 ms to undo.

So chunks are now compressed, and a snapshot is due when the log is half its size (ef51e63). We hoped
for a shorter storm, and could not see one: 3.4, 3.4 and 3.3 s, against 3.4, 2.8 and 3.1. The gain was
in the store. At minute 20 of a soak at 12,000 servers, on several machines:

| a member of the store, MiB | before | after |
| --- | --- | --- |
| its database | 244 to 250 | 55 to 60 |
| its memory, between snapshots | about 360 | about 145 |

## Slowly

We listed the seconds in which acknowledgements took over 40 ms, at 12,000 servers and 500 submissions
a second, on a busy machine. Of five spells of 20 s, three had a snapshot in them. Their 99th
percentiles were 56, 55 and 80 ms, and the other two had 38. Most of the slow answers fell in the 3 or
4 s of writing. No single stall was to blame. The leader is 70% busy anyway, and the snapshot took
the rest.

It now rests for 40 ms after each chunk of 128 KiB (c0c2f1e), so 60 MB take about 25 s. The log that
comes meanwhile counts towards the next snapshot. The slow seconds no longer bunched at the end of a
snapshot, but that machine was too noisy to show a gain: 53, 48, 81, 41 and 53 ms.
[On an idle one](scale-against-others.md) there was none to be had.

## Too slowly

An independent check filled the store for good, as one ordinary user. It sent jobs with 117 KB of
random environment from 16 threads, and then went on with jobs too big for the cluster. Those are
refused, but only after they are in the log. We had bounded the state, and forgotten the log. The
restful snapshot fell behind, and a full store takes no snapshot, so the log could never be cut.

Now the leader does not rest while the log is long, and submissions get `retry_later` while it is too
long. One run each, with 278 MB of state:

| long, too long | the store's peak, of 2,048 MiB | another user, afterwards |
| --- | --- | --- |
| no bounds | 1,999, after 160 s | `store_full` |
| 200 MB, 600 MB | 1,497, in 260 s | accepted |
| 150 MB, 300 MB | 1,364, in 260 s | accepted |
| the same, and 1 MB a user once it is long (chosen) | 1,021, from 150 s to the end at 230 | accepted |

Without that share, the wait fell on every user and not just the one who floods. With it, another user
submitted 21 times during the flood, and never waited over 0.6 s.

## One draft

That left a gap. A leader that died while writing left its chunks, up to 210 MB of them here, until the
next snapshot was published. So about five such deaths in a row could still fill the store. In
simulation, eight deaths left nine snapshots. On a real cluster with a quota of 64 MiB and the deletion
below taken out, six deaths filled the store for good; with it, twelve did no harm.

| option | why not |
| --- | --- |
| A new leader sweeps up old chunks | A deposed leader that was paused goes on writing behind the broom. |
| Two fixed slots, written in turn | A late chunk would land in the middle of the next writer's snapshot. |
| A larger quota | It only changes the number of deaths. |
| **One key names the draft** | Chosen. The transaction that moves it deletes the old draft, and each chunk is guarded on it. |

The same eight deaths now leave one. The key only ever rises, so two writers cannot share a position
either, which twin replicas could have done.

Deleted chunks stay in etcd's file until it compacts, some 10 to 20 s later. If that reaches the quota,
the supervisor compacts at once and clears the alarm, so it costs seconds. What is still not bounded:
if no leader ever lives to finish a snapshot, submissions stop at 300 MB of log, but other changes and
heartbeats go on adding to it. The quota is now a flag. A member records the one that it was started
with, since a replica with another flag may adopt it.
