# An evicted job was eligible before its eviction

**Found by** an independent test as a user.

**How it showed.** `sacct` gave a borrower's second run the `Eligible` of its first, so `hocket compare` counted the first run as a wait.

**The cause.** `Eligible` was the job's place in the queue, which an eviction or a stop keeps.

**The fix.** It is the later of that and the end of the attempt before.

**Its cost.** None.

**The test.** `test_a_later_run_is_eligible_from_the_end_of_the_one_before` in `tests/scheduler/core/test_queue_dates.py`.
