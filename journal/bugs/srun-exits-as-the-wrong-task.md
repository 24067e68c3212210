# srun exited as the second task to fail

**How it showed.** Task 0 failed with 7 and left a helper on its pipes. `srun` exited with its peer's 1. An independent
tester of the clients found it.

**The cause.** It went by the order in which it heard of ends, and an end is told only after the pipes are drained.

**The fix.** A page of events says when each of its failed processes ended (`StepEvents.failed_s`, which is new), and `srun`
goes by that. As for a job's first failure, servers' clocks must agree.

**The test.** `test_srun_exits_as_the_first_to_fail_though_its_helper_lives` in `tests/slurm/test_srun_streams.py`.
