# Two jobs waited for each other on an idle site

**How it showed.** An independent test of timing queued a job with a range and another job, both with one exclusion, or both with segments.

**The cause.** `may_go_before` counted servers that are useless to the first job as open to the second, which could not use them either. So servers were held for a job that the promise would never let start.

**The fix.** Servers are gathered for a job only if it could start on those that are not kept from it, in whole segments.

**The test.** `test_two_jobs_do_not_wait_for_each_other` in `tests/scheduler/queueing/test_always_answers.py`. Its first scene passed without the fix, and was replaced.
