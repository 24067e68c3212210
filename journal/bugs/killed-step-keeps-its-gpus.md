# A killed step trained on beside the next

**How it showed.** After `srun --kill-on-bad-exit torchrun`, or `kill -9` of an `srun`, the workers went on, and the next `srun`
was given their GPUs. An independent tester of the clients found it.

**The cause.** The kill reached only each task's process group, and torchrun puts its workers in sessions of their own. And a
step's locks on GPUs go with its `srun`, while the step lives for two minutes more.

**The fix.** A kill of one of the job's own steps reaches all its descendants. A step names the GPUs that its `srun` has locked
(`StepSpec.claims`, which is new), and a shim first kills any earlier step that has one of them. For a process whose parent had died
before, see [the next fix](dead-launchers-workers-keep-gpus.md).

**The test.** `test_srun_kills_the_workers_that_a_launcher_put_in_sessions_of_their_own` and
`test_a_step_whose_srun_was_killed_shares_no_gpu_with_the_next` in `tests/slurm/test_as_slurm.py`.
