# After a restore a gang that had started in part could be shown as failed while it ran

**How it showed.** A backup has a job of two servers with only one task started. That attempt is withdrawn, and the job runs
elsewhere. After the restore it was `failed`. An independent tester of the operator's tools suspected it, and a test of the state
machine then showed it.

**The cause.** A restored job is held if it may have been withdrawn and placed again. That was taken to need an attempt with no
task started, but a shim that waits for its peers can be withdrawn too.

**The fix.** From format 5 on it is held unless all its tasks had started. The cost: one that had really failed waits for an
operator.

**The test.** `tests/scheduler/core/test_restores.py`: `test_so_is_a_gang_that_had_started_in_part_and_may_have_been_withdrawn`.
