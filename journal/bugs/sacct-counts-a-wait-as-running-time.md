# sacct counted a wait as running time

**Found by** an independent test of the clients.

**How it showed.** A borrower ran for 3 s, was evicted, and was cancelled after waiting for 15 s. `sacct` had it on its nodes for all that time.

**The cause.** The summary paired the latest attempt's start with the job's end, and did not say that the job had waited in between.

**The fix.** The job records the end of an attempt that another is to follow, and its summary has that as `requeued_s`. As in Slurm, such a job then has no start and no nodes. `hocket jobs` shows how long that attempt ran.

**Its cost.** Records that 0.5 made lack the date, and show as before.

**The test.** `test_a_wait_that_a_cancellation_ends_is_no_running_time` in `tests/scheduler/core/test_queue_dates.py`.
