# CPU jobs beside a long calendar made rounds of minutes

With 140,000 waiting CPU jobs of different time limits and a rolling maintenance, the planner alone did not finish its scenes in 200 s. We found it by trying other queues after [the first fixes](../the-front-of-the-queue.md).

Each job that had other servers closed to it searched the whole pool, and tried closed servers one at a time. A call bounded its starts, but not its failures.

Closed servers are now masked out first. A call searches 1,000 blocks, and the next goes on behind the jobs that failed. Room that comes free meanwhile may go to a later job, though not servers that are kept.

`tests/planner/test_long_queues.py`: `test_cpu_jobs_that_fit_nowhere_are_tried_a_few_in_each_round`.
