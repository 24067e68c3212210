# The logs of early attempts could not be found

**How it showed.** From a job's sixth attempt on, `hocket logs --attempt 1` knew no log, though the server had it. An
independent tester of the clients found it.

**The cause.** A job kept only its last five placements.

**The fix.** It keeps the servers of earlier ones, packed, in `Job.earlier_servers`, if the log's entry has
`Decided.keeps_servers`. Both are new. That costs up to 16 KiB of a job's size, beyond which the oldest are forgotten.

**The test.** `test_the_log_of_an_early_attempt_is_found` in `tests/slurm/test_submitting.py`, and
`tests/scheduler/core/test_earlier_servers.py`.
