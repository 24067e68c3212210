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

A snapshot is written when the log since the last one outweighs it. So writing snapshots at most
doubles what the store is sent, and a restart replays at most as much log as it loads snapshot.
