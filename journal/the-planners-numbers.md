# The planner's numbers

How much each number of [the planner](../docs/planner.md#when-a-job-starts) matters. The last two columns are the change in
goodput, in points, over about 30 two-tier sites with stops. One run each, so under 0.2 is noise. They were measured when
`SMALL` was 0.4 and the last three rules did not exist. [Mending the planner](mending-the-planner.md) has those.

| name | value | why | halved | doubled |
| --- | --- | --- | --- | --- |
| `FILLING` | 5 | a hole that a job fills exactly need not be gathered again | -0.35 | +0.07 |
| `HEAD_START_S` | 15 min | new jobs must have some claim | +0.04 | +0.09 |
| `BRIEF` | 0.25 | short jobs first lowers the mean wait | +0.11 | -0.10 |
| `SMALL` | 0.5 | small jobs stay quick; halved, twice as many sites break [the guard](../docs/workloads.md) | -0.03 | -0.17 |
| `SLIGHT` | 1% | prices are not exact | -0.07 | -0.11 |
| `PATIENCE` | 1 | waiting may cost what it could save | -0.13 | -0.04 |
| `DELAY` | 4 | predictions err, and a delayed head idles all its servers | -0.01 | -0.09 |
| `PER_JOB` | 4 servers | a small job's user minds a wait too | +0.01 | -0.05 |
| `WASTE` | 2 | on a full site, servers should go first to jobs that can use them | | |
| `NEW_S` | 15 min | a small job's wait for a leftover; with no such bound it breaks the guard | | |
| `A_WHILE` | 0.25 | a large job in a poor place slows its neighbours for its whole run | | |
