# One task's unread input starved the others

**How it showed.** `srun -n2 prog <list` hung with a list of 170 kB, if rank 0 read it while rank 1 waited for rank 0. An
independent tester of the clients found it.

**The cause.** Each piece was written to every task in turn.

**The fix.** Each task is fed by a thread of its own. The slowest may be 64 MiB behind, which `srun` holds in memory. Beyond
that the input waits, and `srun` says so.

**The test.** `test_a_task_that_reads_no_input_yet_starves_no_other` in `tests/slurm/test_srun_streams.py`.
