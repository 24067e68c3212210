# A dark hall stalled the planner if jobs asked for memory

With 200,000 such jobs, nothing started for 6 to 9 s as 4,000 servers went dark. At a cold start of 100,000 servers the planner was killed as hung. An independent test at the system's limits found it.

For each server, the planner searched all jobs with needs for one that sorts its ranks.

A server now only sets a flag, and the next round puts the kinds of job that sort in doubt. It costs nothing.

`tests/planner/test_long_queues.py`: `test_a_hall_that_goes_dark_is_not_compared_with_every_job`.
