# An evicted job that requeued itself lost its place

An independent test of the fixes found it. An eviction now sends a batch job's tasks their `--signal`, and submitit and Lightning answer with `scontrol requeue`. The job went to the back of the queue, `sacct` had no `PREEMPTED`, and no eviction was counted.

**The cause.** The job's own request outranked the eviction as the cause of its end.

**The fix.** For a borrower under an order of eviction, that order is the cause. It runs again with a new limit either way. An evicted job with no limit is also no longer said to get a new one.

**The test.** `test_one_that_answers_by_requeueing_itself_was_evicted_all_the_same` in `tests/scheduler/core/test_loans.py`.
