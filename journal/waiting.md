# How long a job may wait for a better hole

> This describes the first planner, up to 140f085. Its queue, prices and collision model have since been
> replaced: see [a queue that needs few prices](a-queue-with-few-prices.md).

## The problem

Most of Hocket's goodput comes from letting a job that fits overtake one that does not. Left alone,
that starves whatever is awkward, mostly large all-to-all jobs. The guard says that no class of job
may wait much longer than under best-fit.

How much room that leaves depends on the site. Behind a thin network best-fit is so slow that its
queue is three times ours, and almost any order passes. Behind a fat one there is no room at all. The
planner is not told which kind it has, and we wanted no setting for it.

## Options

The figures are for 28 generated workloads, one run each: 20 that mix awkward features on small
sites, and 8 where the network hardly matters or the queue is very long. The guard is noisy there.
Best-fit under another seed breaks it against itself on 3 of the 28.

| limit on a job's wait | guard broken | goodput of the 20 | of the 8 |
| --- | --- | --- | --- |
| 12 times the time to work off the queue (c54b7c2) | 11 | 94.5% | 99.0% |
| 2.5 times, and more where links are scarce | 12 | 94.4% | 98.9% |
| 2.5 times | 7 | 93.3% | 98.7% |
| 1.3 times its wait in a best-fit twin, and 10 minutes | 1 | 93.7% | 98.5% |
| **the twin's wait, plus a share of the usual one for its size** | 2 | 94.2% | 98.8% |

We expected a multiple of the backlog to be enough. It is not, because the jobs being held back are
themselves the backlog, so holding them raises their own limit.

## The twin

The planner runs a second, imaginary cluster under best-fit, with the same arrivals
(`planner/twin.py`). A job runs there as long as it really did, or is expected to, stretched by what
our own score says that its placement there would lose. It costs about 150 lines, and 0.3 points on
small awkward sites. We took that price, since goodput won by starving someone does not count.

It predicts well. Mean and 99th percentile wait, in seconds:

| | the twin | a real best-fit run |
| --- | --- | --- |
| `tallow-full` | 7,990 and 27,894 | 7,762 and 27,589 |
| `narrow` | 11,193 and 26,872 | 12,384 and 29,669 |
| no oversubscription | 3,570 and 12,939 | 3,512 and 13,309 |
| no time limits, at first | 527 and 3,932 | 5,146 and 19,134 |
| no time limits, mended | 6,116 and 15,346 | 5,146 and 19,134 |

The miss was a fault elsewhere. The typical run time was the mean of the jobs that had ended, and the
first to end are the short ones. Counting the time of the running jobs too mended it.

A limit from the job's own twin wait alone was too tight. Many jobs are lucky in the twin, and became
due after ten minutes. The guard is about classes, so the limit now mixes in the class's usual wait.

## The rule

A job is **due** at the earlier of two times (`planner/patience.py`): a multiple of the backlog after
it came among the first 200 in the queue, or a little more than its wait in the twin. Idle servers are then
gathered for the job that has been due longest. Others may take a quarter of them, or any if their
time limits end soon enough, and its bar keeps rising until it starts. So nobody starves.

## When there is room for all

At first the same bar held. In the lab a job then waited 25 minutes with nothing else queued and no
job about to end. Starting at once instead cost efficiency on a narrow site at 80% load: 94.5%, against
99.0% for the rule that we kept. The job waits at most 2.4 times the time that it would lose, and 27
minutes; not at all if it would lose under 3%; and only if some job is expected to end by then. Fifty
or more such jobs are a flood, and start in order with little search.
