# `Requeue=1` was shown of a job that would not outlive its server

An independent test of earlier reports found it. To Slurm's manual the field means that a job runs again after a node fails. Hocket showed whether `scontrol requeue` was allowed.

**What was considered.** Slurm shows 1 for a plain job because it does run that again. To do so here would run a script twice whose user has not allowed that.

**The fix.** The field, and `requeue` in the JSON, are true only of a job that may run again. Neither Lightning nor submitit reads it before calling `scontrol requeue`, which works as before. The manual lists the difference, and the comparison with Slurm checks a plain job, `--requeue` and `--no-requeue`.

**The test.** `test_requeue_tells_apart_a_job_that_outlives_its_server` in `tests/slurm/test_true_fields.py`.
