# An `srun` inside a task was refused for GPUs that it had not named

**How it showed.** The job had `--gpus-per-task`, and the inner `srun` no option for GPUs. An independent tester of [that
fix](nested-srun-shares-a-gpu.md) found it, before any release.

**The cause.** What a step inherits from its job was taken for its own count.

**The fix.** Only its own options count. An inner step that inherits a GPU may so share one with its outer step, as it did before.

**The test.** `test_a_task_on_another_server_may_start_a_step_that_names_no_gpus` in `tests/slurm/test_as_slurm.py`.
