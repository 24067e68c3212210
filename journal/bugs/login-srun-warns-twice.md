# On a login node, `srun --time` sent SIGTERM twice

**How it showed.** The second signal killed the save that the first had begun. A trial of the deputy found it.

**The cause.** The limit was given both to the new job and to its step.

**The fix.** Only the job has it.

**The test.** `test_a_new_job_s_limit_is_not_its_step_s_too` in `tests/slurm/test_srun_anywhere.py`.
