# After a restore, a gang that had lost a task failed with its restart unused

**How it showed.** The other tasks waited for it until their time limit, and the job then failed for that. An independent tester
of the fixes found it, before any release.

**The cause.** A task that nobody remembers is judged last, and a loss cannot override a time limit.

**The fix.** Here it does, so the job is held for its restart.

**The test.** `test_a_job_that_waited_out_its_limit_for_a_forgotten_task_keeps_its_restart` in
`tests/scheduler/core/test_restores.py`.
