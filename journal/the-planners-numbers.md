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

## The price of a rack that is left partly idle

With more flows, `tallow-mesh-flows` lost 0.1 point in collisions and 1.6 in idleness. About 45 servers stood idle in some 20 racks, in holes of up to 6,
while no job of under 6 servers waited. Shrinking jobs into those holes, or from a shorter queue, won none of it back. So we tried to leave fewer.

One seed on that site and on `tallow-blind`, with the levers and without stops. Goodput also moves by half a point with the luck of a few jobs that are placed on a guess.

| change | goodput | idle | collisions | mean wait |
| --- | --- | --- | --- | --- |
| none (`HOLE` 0.25) | 97.44 | 1.68 | 0.19 | |
| `SLIGHT` 5% | 97.08 | 1.78 | 0.21 | -9% |
| `SLIGHT` 12% | 97.58 | 1.25 | 0.33 | -3% |
| 40 jobs priced, for 12 | 97.13 | 1.83 | 0.09 | -3% |
| `MISALIGNMENT` 0.5, for 1.5 | 97.34 | 1.82 | 0.10 | +4% |
| **`HOLE` 0.5** | **97.77** | 1.19 | 0.28 | -13% |
| `HOLE` 0.75 | 97.65 | 0.88 | 0.58 | -17% |
| and `SLIGHT` 5% | 97.67 | 0.89 | 0.66 | -19% |
| or `LATER` doubled | 96.96 | 1.09 | 0.66 | -20% |
| or a third of the `LEEWAY` | 97.44 | 1.26 | 0.25 | -16% |

`HOLE` is now 0.5. With stops that gained 0.15 on those two. On sites where it was not chosen, without stops and with, it gained 0.18 ± 0.14 and -0.07 ± 0.09 on
26 of the usual 36, and 0.19 ± 0.12 and 0.11 ± 0.08 on `narrow`, two other large sites and three with pods. On the 26, breaches of the guard went from 1 and 1
to 2 and 3, and the worst from 1.31 to 1.20.
