# `MPI_Abort` killed nobody while the task's shell lived

**Found by** an independent test against other schedulers' bug reports. The job hung until its limit.

**Cause.** A world broke only when a *task* exited. The library's `abort` was only acknowledged, and nobody listened for a lost connection.

**Fix.** Both now tell `srun`, which kills the step as for a task that left without `MPI_Finalize`. The server waits 2 s first, so that a task which follows its program still gives the step its own exit code.
Otherwise the step exits with 137. A world of one task is left alone, since nobody waits for it.

**Test.** `test_nor_for_one_whose_shell_outlives_its_program` in `tests/slurm/test_pmix.py`, with the real Open MPI.
