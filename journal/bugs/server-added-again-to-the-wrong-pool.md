# A server that was added again to the wrong pool broke the lists

**How it showed.** After a restore its GPU job came back in a pool of CPU servers, and `hocket jobs --all` and `sacct` failed. An independent test of the operator's tools found it.

**The cause.** Nothing remembered an added server's pool, or checked that a job fits the pool into which it comes back.

**The fix.** An addition leaves a mark among the revocations, and a slip is refused. On a new site, which has no marks, a job that does not fit stays unknown, and the replica's log says why.

**The test.** `test_no_job_comes_back_into_a_pool_that_it_does_not_fit` in `tests/scheduler/core/test_restored_rules.py`.
