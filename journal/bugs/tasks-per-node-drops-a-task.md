# `--ntasks-per-node` halved a job

**How it showed.** `--gpus=2 --gpus-per-task=1 --ntasks-per-node=1` ran one task, and succeeded. An independent tester of the
clients found it.

**The cause.** The tasks were counted from the GPUs only if there was no `--ntasks-per-node`.

**The fix.** They are, unless that option comes with `--nodes`.

**The test.** `test_gpus_for_each_task_count_the_tasks_however_few_go_on_a_node` in `tests/slurm/test_as_slurm.py`.
