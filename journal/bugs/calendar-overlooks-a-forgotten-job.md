# The calendar and sinfo overlooked a job that a restore forgot

**How it showed.** A maintenance named no job, and `sinfo` called the server `idle` and then `drained`, while the job ran. An
independent test of the running system found it.

**The cause.** Both read only the jobs of the log.

**The fix.** Both count orphans, and the answer to a new entry names servers that are unheard since the restore.

**The test.** `test_a_job_that_a_restore_forgot_is_named` in `tests/scheduler/core/test_calendar_servers.py`.
`tests/slurm/test_node_states.py` covers `sinfo`.
