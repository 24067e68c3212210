# A script went on after a task on another server had requeued the job

**How it showed.** In `srun train && publish`, the last task saved, called `scontrol requeue` and exited with 0. Half a model was
published in 5 runs of 6. An independent tester of the clients found it.

**The cause.** Only that server's shim knew of the request, and it told `srun` of the task's exit before it told the script's
shim.

**The fix.** A step there is void once the job has asked to be requeued, so its `srun` waits until the script has been signalled.
A script that calls `scontrol requeue` itself, as in a trap, still runs on for up to half a second. It does so under Slurm too,
and should exit.

**The test.** `test_srun_is_not_told_of_a_good_end_once_a_task_has_asked_for_a_requeue` in `tests/agent/shim/test_claims.py` forces the order.
