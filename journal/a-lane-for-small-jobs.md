# A lane for small jobs

## The problem

On 32 generated sites that a few large jobs fill, with levers, 19 runs of 64 broke the guard under release 0.4, and 6 by over 1.5 times. Small jobs run in what best-fit wastes.
Hocket filled that by shrinking large jobs, and stopped small ones for room.

## What was tried

`bench/run packing --workloads SITES`, each run against one of best-fit. The row for 0.4 was judged against a separate implementation of best-fit.

| | runs | goodput | break the guard | by over 1.5 times |
| --- | --- | --- | --- | --- |
| release 0.4 | 64 | 93.20 | 19 | 6 |
| no lane, but the other changes to the queue | 32 | 93.24 | 8 | 5 |
| **the lane**, two seeds | 64 | -0.08 ± 0.09 | **9** | **2** |
| the same, three seeds | 96 | 93.12 | 13 | 3 |
| a lane that counted shrunk large jobs as small (291582fa) | 96 | 93.09 | 8 | 2 |
| that, and overdue jobs and those that fit whole leave it too | 37 | 0.07 ± 0.06 less | 2 | 0 |
| the lane, at least 4 servers wide for jobs of 2 to 8 | 48 | 0.10 ± 0.05 less | 8 | 1 |

By itself the lane costs 0.09 ± 0.10. **We aimed for 7 and 0 of 64, and missed both.** The last two rows were cut short, showed no clear gain, and were not committed.
In the worst run that we looked into, large jobs filled the site exactly while small ones waited.

Those rows came from a scratch harness. `bench/run packing --workloads SITES --levers --seeds 2` itself, at 2ba86410, gave 92.90, with **3 of 64 runs that break the guard, the worst by 1.36 times**.
The queue was not tuned in between, and 0.4 was not run this way, so we do not know whether the harness or chance makes the difference, in the guard or in goodput.

## Two mistakes

- **Counting a shrunk job as small** widened the lane, which helped here. But on 12 weeks of Theta's log, which have no small jobs, it cost 0.34 point. We first blamed
  [another rule](whom-a-priority-stops.md). Without it those sites make 94.60, against 94.58 before any of these changes. Release 0.4 made 94.83, and what lost that 0.24 ± 0.10 earlier is not known.
- **At first every site had a lane** unless small jobs wanted a fifth of it. That cost 0.3 point on [sites with wide segments](room-in-whole-segments.md), where small jobs hold 50 to 270 servers
  and make room for each other. On the sites that need a lane they hold a few. So there is none above 32.
