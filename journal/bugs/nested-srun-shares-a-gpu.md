# An `srun` inside a task was given that task's own GPU

**How it showed.** It happened only on a server other than the job's first. An independent tester of the clients found it.

**The cause.** The locks on GPUs are in a file on the server where `srun` runs.

**The fix.** There an `srun` that counts GPUs is refused, unless it says `--overlap`.

**The test.** `test_a_task_on_another_server_cannot_take_gpus_for_a_step_of_its_own` in `tests/slurm/test_as_slurm.py`.
