# On a login node, `srun --time` sent SIGTERM twice

**How it showed.** A task's handler ran a second time 0.2 s after the first, in two runs of two, which could break into a save. A trial of
the deputy found it.

**The cause.** The limit was given both to the new job and to its step.

**The fix.** Only the job has it, and the handler runs once. The lead was a false one: a `bash -c` task that ended after its trap. The shim
does that to any wrapper.

**The test.** `test_a_new_job_s_limit_is_not_its_step_s_too` in `tests/slurm/test_srun_anywhere.py`.
