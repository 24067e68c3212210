# After a restore a job was shown as failed while its next attempt ran

**How it showed.** A backup was taken while a script was ending at its time limit. Its trap then requeued it, and it ran again.
After the restore it was `failed`, could not be cancelled, and a job that waited for its end started beside it. An independent
tester of the operator's tools found it.

**The cause.** A restored job that may have had a later attempt is held. The table of endings had that row for failures and hangs,
but not for the time limit.

**The fix.** From format 5 on it has the row, for a script that may requeue itself and was stopping in the backup. The cost: such
a job that had really failed now waits for an operator. The first fix [held too many](adopted-script-held-at-its-limit.md).

**The test.** `tests/scheduler/core/test_restores.py`: `test_a_job_that_may_have_gone_on_after_its_time_limit_is_held`.
