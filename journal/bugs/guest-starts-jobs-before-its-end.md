# A guest starts jobs that its allocation's end will kill (open)

**How it shows.** A job with no restarts starts just before the allocation's time limit, and fails. A queue also waits for ever for nodes with its first GPUs, since a job cannot change its pool. Both were known limits of 0.5.

**The cause.** Nothing tells the scheduler when an allocation ends.

**What was considered.** An entry of maintenance in the calendar would do harm. A job with neither a time limit nor restarts may start before no such entry, so the manual's first example would never run. An entry also follows a server's name into the next allocation, and there are only 64. The fix needs an end for each server which binds only jobs that have a limit, in the planner and the validator. It was not built.

**The test.** `test_a_job_with_no_restarts_is_not_started_where_its_limit_outlasts_the_allocation` in `tests/guest/test_under_slurm.py`, which is expected to fail.
