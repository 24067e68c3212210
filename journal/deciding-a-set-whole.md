# Deciding a set whole

A set with parts in several pools, or with both GPU and CPU parts, is placed one group at a time. Each group was queued as a plain job. So it did all that a job may do to others, for a set that might not start: it stopped them, gave them turns, and passed them by a limit that would begin later. Six scripts of an independent test showed that.

| option | verdict |
| --- | --- |
| One planner for all pools, which places a set in one step | Not tried. Each pool's queue, promise and network would have to be joined. |
| A group may preempt once all the others have noted places | Not built. The places must be kept for the whole save. A victim that is too young now needs the other groups probed again later, while the set stays in its queue. So a set would preempt or not by the order of its pools. |
| Add the longest grace in all the set's pools to each group's limit | Not built. It mends backfill for borrowers, but not for a place that is kept. |
| A group is *tentative*: it stops nobody, holds only slots, and ends at no sure time | Chosen. It is one flag, with four readers. |

The price is that such a set waits longer. It preempts no stoppable job, and is backfilled like a job with no limit. Sets with only GPU parts in one pool, or only CPU parts in one pool, are one group and lose nothing.

The quota is checked for all groups before any is queued. A set that lacks it rests. It is woken in the round in which enough is free, and not only every 30 s, or later jobs would always take the quota first. Only 64 resting sets are watched so.

## The check of rest

`bench/run simulation --rest` submits a few jobs that never end, with quotas and the calendar in force, and demands that starts and plans cease. Before these fixes and those of [the quota's line](one-line-for-a-quota.md), 4 of its first 500 seeds failed. A seed takes about 0.2 s.
