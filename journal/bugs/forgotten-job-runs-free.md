# A job that began after a backup was never charged after the restore

**How it showed.** Its accelerators were shown as in use, but its hours never grew. An independent test of the running system found it.

**The cause.** What agents told of such jobs counted only for quotas.

**The fix.** It is charged to the accounts and to fair share at each entry, from its first report on. Agents do not tell a CPU job's cores, which stay free.

**The test.** `test_a_job_that_began_since_the_backup_pays_for_what_it_runs_after_the_restore` in `tests/scheduler/core/test_tenants_outages_and_restores.py`.
