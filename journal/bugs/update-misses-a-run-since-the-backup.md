# After a restore, a new time limit was confirmed for a job that kept its old one

**How it showed.** The job had begun after the backup, and was killed at its old limit. An independent test of the running system found it.

**The cause.** It counted as waiting, so the change reached only a later attempt.

**The fix.** The answer says so, and names the server. The log does not know that attempt, and so cannot send it a limit.

**The test.** `test_a_limit_that_cannot_reach_the_running_attempt_is_not_plainly_confirmed` in `tests/scheduler/core/test_tenants_outages_and_restores.py`.
