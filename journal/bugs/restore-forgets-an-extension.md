# A restore forgot an extension, and more time then cut it

**How it showed.** A job showed its old limit, and `TimeLimit+=` added to that. An independent test of the operator's tools found it.

**The cause.** An attempt that the backup had took only the orders to stop from its ticket.

**The fix.** Every attempt catches up with its ticket in one place. A ticket now has its limit's version, so the newest limit wins. That adds about 15 bytes to the ticket of an extended job.

**The test.** `test_a_job_keeps_a_later_limit_and_more_time_is_added_to_that` in `tests/scheduler/core/test_restored_rules.py`.
