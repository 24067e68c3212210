# A step that counted GPUs ignored its nodes

**How it showed.** `srun --nodelist=a,b --ntasks-per-node=1 --gpus=2` ran one task and not two. An independent tester of the
clients found it.

**The cause.** A step that named both tasks and GPUs did not inherit a number of nodes, so it got the fewest that held the
GPUs.

**The fix.** It inherits the job's nodes, or as many as its `--gpus` can be spread over. With `--nodelist` it has all of
those. So such a step now spreads where it was packed, as under Slurm.

**The test.** `test_a_step_that_counts_gpus_has_the_job_s_nodes` in `tests/slurm/test_as_slurm.py`.
