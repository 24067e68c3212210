# A command for several jobs stopped half way

**How it showed.** `scancel A GONE B` cancelled A, left B, named neither, and exited with 1, which means that nothing
changed. An independent tester of the clients found it.

**The cause.** Its loop ended at the first error, as did those of `scontrol` and of `hocket cancel`, `hold`, `release`,
`update` and `requeue`.

**The fix.** They share `client/several.py`, which goes on past a refusal, stops at an outage, and says what became of each
job. If any changed, the exit code is 75.

**The test.** `test_a_job_that_is_gone_spares_no_other` and the next one in `tests/slurm/test_submitting.py`.
