# Under a quota of 0, a job was accepted with no word that it could not start

**How it showed.** An independent test noted it as a lead. Only `why` told the reason.

**The cause.** A submission did not look at the quota.

**The fix.** Its answer says that the job cannot start until an operator raises the quota. The job still waits, as the runbook promises.
A refusal would break sites that hold a tenant's jobs back with a quota of 0, as `test_an_operator_changes_the_site_without_a_restart` does.

**The test.** The last in `tests/scheduler/core/test_quotas.py`.
