# Two experiments in one shell trained with each other's ranks

**How it showed.** Two `srun`s ran side by side in `hocket shell`, on GPUs of their own. Rank 0 of one joined rank 1 of the other.
An independent tester of the clients found it.

**The cause.** Every step got the job's one `MASTER_PORT`.

**The fix.** A job has a port for each slot, and a step now gets that of its first GPU. Steps that hold none of their own, as with
`--overlap`, still share the job's.

**The test.** `test_steps_of_a_shell_that_have_gpus_of_their_own_have_ports_of_their_own` in `tests/slurm/test_as_slurm.py`.
