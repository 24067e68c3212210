# `srun train && publish` published half a model if the first server's shim was late

An independent tester paused the agent and the shim of a batch job's first server, and cancelled the job. The other server saw no wrapper above
its trainer, and warned it after 5 s. Both trainers saved and left, `srun` exited with 0, and the script went on.

Now a shim that goes on without the first server's word gives its running steps up as lost, as in a shutdown. `srun` tells its own shim, and
waits until the script has been signalled. The cost: such a job may be shown to have lost a step, though its trainers saved.

Test: `test_srun_does_not_pass_for_finished_if_its_own_shim_was_silent_at_the_warning` in `tests/end_to_end/test_peers.py`.
