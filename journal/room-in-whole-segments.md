# Room in whole segments

## The problem

On ten generated sites of NVLink racks, wide jobs with segments of 4, 8 or 16 leave two of a rack's 18 servers over, and 5.9% of the time was idle. The planner counted those
servers as room. So a wide job seemed to lack little, and jobs that span racks were not stopped for it.

## What was tried

`bench/run packing --workloads SITES --seeds 2`. Gains are paired against release 0.4, and ± is their standard error over 20 runs.

| | goodput | gain |
| --- | --- | --- |
| release 0.4 | 91.71 | |
| `Slots.room_for` in the choice of the head, of jobs to stop, and in the cost of gathering | 92.10 | +0.39 ± 0.13 |
| and a stranded server priced at 0.4, not 0.1 | 92.19 | +0.48 ± 0.23 |
| and no [lane](a-lane-for-small-jobs.md) on such sites, which the last two rows had | 92.53 | +0.82 ± 0.19 |
| **and a job that can start again on the odd servers is stopped first** | **92.73** | **+1.02 ± 0.14** |

With three seeds it is 92.74. No step after the first is more than twice its error. Two other sites with segments, with levers and one seed, went from 94.9 to 95.8 and from 98.0 to 98.1.

## What it costs

**The guard is worse.** On one site, jobs of 9 to 32 servers use 2.0 to 2.4 times what it allows, where they used 1.1 to 1.3. On another, jobs of 2 to 8 use 1.1 to 1.3, where they kept it.
On the first, those jobs wait before their first start, for 80 to 250 minutes if their segment is 4 or more, and hardly at all after a stop. Our guess is that wide jobs
now get their servers by stops, and so leave fewer holes while they gather. This is not mended.

## A wrong guess

We thought that the price of stranded servers made those jobs refuse their places. Leaving it out of a job's excess changed none of ten runs.
The likely reason is that `Window.stood_idle_s` also counts the odd servers, so that jobs accept almost any place. Counting whole segments there is the next thing to try.
