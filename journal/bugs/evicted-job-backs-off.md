# An evicted CPU job waited as if it had failed

**How it showed.** Each time that a training ended it, it waited twice as long, up to 5 minutes, and `hocket why` said that it had
failed. It was among the known issues.

**The cause.** The borrowed cause `requeue` has a backoff, so that no script goes round as fast as the log.

**The fix.** An `eviction` has none. Only another job's start can cause one.

**The test.** `test_a_job_that_trainings_keep_ending_waits_no_longer_each_time` in `tests/scheduler/core/test_cpu_jobs.py`.
