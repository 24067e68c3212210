# Sets and scripts that waited for ever

Three waits had no end. Each was first shown by a failing test, on simulated time.

**A set in two pools was passed by its tenant's small jobs.** The quota held each group but never both, so the set rested outside the queues, where it reserved nothing. In the test it had not started after six hours.
After an hour of that it now keeps each group's place, and the next group reserves its part of the quota as any job does. Both sets of the test then start.

| option that lost | why |
| --- | --- |
| Refuse such a set if its tenant has a quota | Most tenants have one, and trainers and rollouts in two pools are what sets are for. |
| Let the first group claim the whole set's quota | Nothing would idle. But every sum of a quota, in each pool and between them, would need a second size, and other jobs can start between two groups' places. |
| Keep places from the first try | Servers would idle for waits that mostly end by themselves. |

The cost is idle servers while the quota drains. Two keepers could wait for each other, so a tenant has one. A keeper rests again if the quota has room and another job is ahead of it.

**A set kept cores for parts that could no longer fit side by side,** as after a drain. The planner now asks the question that admission asks, of the servers that are usable now, and such a set rests.

**A script with `--no-kill` kept a silent rack from being switched off.** That needs each job on the rack to have stalled elsewhere, and such a script trains on. It now counts as able to do without any server but its first.
The limits on racks still apply, and a drained server is still left to the operator. The cost is that a rack which has lost only the scheduler loses that script's steps.
