# On a login node, `srun` took its own tasks' room

**How it showed.** `srun -n 64` started 63 tasks and hung. Of 80 `srun ... &` under `salloc`, 25 were refused. An independent test of the
clients found it.

**The cause.** The steps that only start others counted against the same 64, and nothing on the login node waited for room.

**The fix.** Shells, terminals and deputies have 64 places of their own, and `srun` waits for one. See [the
design](../srun-has-a-deputy.md).

**The test.** `test_as_many_tasks_have_input_as_in_a_script` in `tests/slurm/test_srun_anywhere.py`.
