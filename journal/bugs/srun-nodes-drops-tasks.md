# `srun --nodes` forgot the job's tasks

**How it showed.** In a job of 2 nodes and 8 tasks, `srun --nodes=2` ran 2 tasks, and the job succeeded. So did
`--nodelist`, `--exclude` and `--relative`.

**The cause.** A step took `SLURM_NTASKS` only if it said nothing about nodes.

**The fix.** It takes that number whenever it counts no tasks itself. On fewer nodes than the job's it keeps to the
job's `--ntasks-per-node`, if there is one. Tasks whose GPUs do not fit are refused. A script that relied on `srun -N1`
being one task now needs `-n1`, as under Slurm.

**The test.** `tests/slurm/test_as_slurm.py::test_srun_keeps_the_job_s_tasks_whatever_nodes_it_names`.
