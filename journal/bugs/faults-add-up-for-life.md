# Faults of the hardware added up over a job's whole life

**How it showed.** A job failed at its eleventh, though it had saved between any two. An independent test of the running system
found it.

**The cause.** Only an attempt of a whole server-day reset the count.

**The fix.** So does an attempt that saved with no fault. It resets the backoff too.

**The test.** `test_faults_are_not_in_a_row_if_the_job_saved_between_them` in `tests/scheduler/core/test_dead_time.py`.
