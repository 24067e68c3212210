# A job whose GPU disappeared was blamed

**How it showed.** It failed for good, though it named a checkpoint and the health check had failed. An independent test of the
running system found it.

**The cause.** The scheduler read the check's result from the server's one problem, where the missing GPU came first.

**The fix.** The exit has a field for it, which a missing GPU sets too.

**The test.** `test_a_failed_check_counts_whatever_else_is_wrong` in `tests/scheduler/core/test_dead_time.py`.
