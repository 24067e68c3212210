# A guest took one task's GPU and cores for its node's

**How it showed.** With `--ntasks-per-node=8 --gpus-per-task=1` it offered one GPU of eight. An independent test of guests under a real Slurm found it.

**The cause.** Slurm binds each task to its share, and one task runs the guest.

**The fix.** A task with fewer GPUs than SLURM_GPUS_ON_NODE is refused, with the line that works, since a cgroup may keep it from the others. It widens its cores to those of all the node's tasks.

**The test.** `test_a_task_that_has_only_some_of_its_steps_gpus_is_refused` and the next in `tests/guest/test_allocation.py`.
