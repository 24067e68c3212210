# Whom a priority stops

## The problem

Four scripts showed it on real labs. An urgent job never stopped its own tenant's low jobs if those filled the quota. It stopped a job of priority 9 where one
of -10 would do. Four urgent jobs of 2 GPUs started 20 s apart, with saves of 10 s. And a resizable job that had lost one server of four waited for hours beside the other three.

## What we chose

- **Quota.** A job that its quota holds back stops enough of its tenant's lower priorities, in any pool, and gets a room. We did not make it eligible with a debt,
  since every path to a start would then have to check the quota again. It stops nobody if it would have no servers. But without quota it cannot be first and gather any,
  so after the site's maximum delay it takes the quota all the same. Nothing backfills into quota that is being freed.
- **The lowest first.** A weight alone was not strict: a recent stop doubles a price, and a poor place can outweigh any factor. So the planner finds the lowest priority
  at which there is room, and offers nothing above it. Below that, each level counts a hundredth. A job that turns out not to be needed is spared.
- **Side by side.** Rooms for parts of a server may share it. Slots that a lower priority is already leaving count as an occupant that costs nothing, so four small jobs
  stop one large job and not four. The promise to the first job would still have forbidden the second room, so a room now waits until the first job has its own.
  A reservation's queue and the depth of 30 jobs each made stops serial too, and no longer do.
- **Going on smaller.** A resizable job compares waiting with starting small and growing later. The same rule applies while it keeps its servers after a fault.

None of the simulated sites has priorities, so only the last rule can change their goodput. On 12 weeks of Theta's log, with levers and one seed:

| a resizable job counts on growing | goodput |
| --- | --- |
| never | 94.29 |
| only if no other job waits | 94.31 |
| always, which we kept | 94.26 |

These runs share [a mistake in the lane](a-lane-for-small-jobs.md), for which we first blamed this rule.

## Cost

On 12,000 full servers with 24,000 stoppable jobs, on a busy machine, one round took 0.17 s for an urgent server, 0.25 s for 2,048 servers, and 0.5 s for 1,024 in segments.
Thirty jobs that lacked both quota and servers took 7 s, in rounds of at most 1.1 s.

## Still open

A job whose least size fits in its quota starts small, and takes no quota from lower priorities to be larger.
