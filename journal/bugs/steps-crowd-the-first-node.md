# Steps that ran at once all took the first node

**How it showed.** In a CPU job of several nodes, `srun -N1 -n1 prog &` in a loop filled one node's memory. A step was killed, and the job succeeded.
An independent test of the clients found it, with Parsl.

**The cause.** Only the GPUs or cores that a step locks kept it from a busy node, and these lock none.

**The fix.** Such a step goes to the nodes with the fewest steps, which it counts by their locks. The count stops after eight free units, to stay cheap in a wide job.

**The test.** `test_steps_that_run_at_once_spread_over_the_nodes` in `tests/slurm/test_cpu_jobs.py`.
