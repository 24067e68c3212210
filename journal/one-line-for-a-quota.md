# One line for a quota

Four places said who claims a tenant's quota, and in which order: starts, the pools' allowances, stops for a quota, and the queue of a reservation. An independent test showed five bugs where they disagreed. In two of them a job was stopped for ever.

`Planner.quota_lines` now says who is in the line, in which order, and who claims. Starts, allowances and stops read it, and `Pools` merges the pools' lines in one way for the last two. It covers only the queue's front.

Two things are not merged. Each pool still gets its part of a quota as an allowance, since the plain policies go by that, and a change of it wakes the pool. And `contenders` still asks whether a reservation's job is within what is left, before the line is made.

## Who goes first

| order | verdict |
| --- | --- |
| A reservation's jobs first, as for servers | Not built. An urgent job could then preempt none of them, nor anybody while one waits. Across pools the order was by priority already. |
| Priority first, and a reservation's jobs first within it | Chosen. The tenant sets its own priorities. |

## Goodput

These are means of three seeds of `bench/run teams`, on four of the eight sites with teams. Those have one pool and no calendar, so the line itself should change little there.

| tree | `itp-early` | `itp-late` | `thetagpu` | `theta-pods` |
| --- | --- | --- | --- | --- |
| release 0.5 | 94.0 | 98.2 | 97.4 | 92.5 |
| with this line, whole sets and the borrowers' fixes | 93.7 | 98.3 | not run | 92.5 |
| and with [small owners that spare borrowers](bugs/a-small-owner-evicts-beside-an-idle-server.md) | 93.8 | 98.3 | 97.5 | 92.3 |

The mean of the four falls by 0.07. Seeds of `itp-early` and `theta-pods` differ by up to 1.1. With seven seeds `itp-early` has 93.98 before and 93.76 after, and the difference has a standard error of about 0.17. So a loss of 0.2 there is neither shown nor ruled out. If it is real, the middle row points to the borrowers' new lines, since that site has one pool and no sets. The owners' guard was used as in 0.5, at about 0.8, when it was last measured, which was before the small owners' rule got its exception.
