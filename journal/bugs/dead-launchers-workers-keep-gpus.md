# The workers of a launcher that was killed trained on beside the next step

**How it showed.** In `srun torchrun ... || srun torchrun ... --resume`, the first torchrun was killed. Two trainings then ran on
the same GPUs, and the job succeeded. An independent tester of the clients found it.

**The cause.** Once a task had exited, its orphans were the shim's children, and belonged to no step.

**The fix.** When a task of a step with GPUs exits, the shim looks among its children for that task's `HOCKET_STEP_PROCESS`,
a new variable. Those are killed before another step gets the GPUs, or 10 s after their step has ended, much as under Slurm. So a
daemon that such a step leaves behind now ends too. A process that has dropped that variable is not found.

**The test.** `test_nor_do_the_workers_of_a_launcher_that_died` in `tests/slurm/test_as_slurm.py`.
