# Memory that creeps

## The problem

In the first soaks a replica went on growing after its history of finished jobs was full: by 32 MiB in
15 minutes at 12,000 servers, and by 16 at 3,000. At that rate it would pass 1 GiB within hours.

The soak was too short to tell a leak from a curve that levels off, since it spent 14 of its 30 minutes
filling the history. It now runs for 30 minutes after that.

## Wrong guesses

We suspected the planner's twin, and then the shared strings. Both stay bounded when run alone.

In a small trial the leader's C heap grew, though what was in use did not, and one call of
`malloc_trim` gave 8 MB back. We concluded that only the leader creeps, and that trimming after each
snapshot would mend it. Both were wrong.

## What we tried

Four soaks at 12,000 servers at once, on separate machines, at b1aa1f5. Every 30 s each process wrote
down its size, glibc's account of its heap, and the number of Python's blocks.

| a replica, MiB, at minute | 16 | 20 | 25 | 30 | 35 | 40 | 45 | the last 15 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| as it was | 885 | 889 | 884 | 889 | 895 | 899 | 899 | +10 |
| `malloc_trim` every 30 s | 878 | 879 | 891 | 889 | 892 | 892 | 896 | +7 |
| blocks over 128 KiB never in the heap | 873 | 875 | 877 | 882 | 883 | 883 | 884 | +2 |
| both | 869 | 873 | 877 | 882 | 882 | 883 | 883 | +1 |

Python's blocks stayed within 1 or 2% in all of them, so nothing leaks. Planners and porters were flat.
Two things grew, in followers too.

- **Hash tables.** One whose keys come and go fills up with dead entries, and is then built again, with
  room for three times what is alive. That made two steps of 4 to 5 MiB, near minutes 17 and 27, whatever
  the allocator did. Each table takes its step once.
- **Holes in the heap.** glibc maps a large block on its own, and gives it back whole. But each time one
  is freed, it raises its idea of "large" to that size. So tables of megabytes and the buffers of
  snapshots came to live in the heap. Its free space went from 9 to 14 MiB in a follower, and up to 26 in
  a leader, and was still rising.

Trimming alone did not stop that, and held the replica up for as long as 22 ms. Fixing the threshold did.

Then we made one more wrong guess. We set the threshold to 512 KiB and not the 128 that we had tried, so
that a buffer for one read from a socket would not cost two system calls (d1587aa). Three soaks at 12,000
servers grew by 16, 26 and 23 MiB in 30 minutes, no better than with nothing, and two at 3,000 by 7 and
18. In two of the three the leader's heap was 13 to 19 MiB larger than its followers'. So it is now 128 KiB,
with a trim each minute, which is the last row above (99ec06e). [The soaks
since](scale-results.md#the-soak) are with that, and at 12,000 servers grew by 0 to 3 MiB in their last
15 minutes.

Another allocator, such as jemalloc, would be one more thing for every site to install. We did not try one.

## The store

A member's disk crept too, by 1.1 MiB a minute, and fell back every quarter of an hour. That was etcd's
own log, which the supervisor empties at 16 MiB. etcd wrote a warning for each request that had an
`Accept` header, 72,000 of them in one file, and buried the few that an operator needs. We no longer send
that header (b43c051). [Compressing the snapshots](snapshots-in-pieces.md) took three quarters off the
database.
