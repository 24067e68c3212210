# A shim died as its last step ended, and a finished job was lost

In the fault run, a job exited with 0 while `hocket exec` was open in it, and was shown as failed: "its shim process
died".

Closing the server of steps set a flag and then shut its socket down. The accepting thread could see the flag and close
the socket first. The error ended the shim before it had recorded the exit. The fault run's shims kept no errors, so
that this was their cause is inferred.

The socket is now shut down before the flag is set. An error in any tidying is logged and passed over. And a job that
has ended well gets a line in its shim's record at once, which the agent uses if the shim then dies, with a notice that
its last output may be missing. That line is a change to the record's format. A review found that a job whose shim
and agent both died then was still lost, so the line also goes to the disk, at the cost of one more synced write.

`tests/agent/shim/test_outcome.py`: `test_a_server_of_steps_can_be_closed_just_as_it_accepts_a_request` and
`test_a_job_that_has_ended_well_has_succeeded_whatever_befalls_its_shim_then`, and
`test_a_job_that_has_ended_well_has_succeeded_though_its_shim_and_agent_both_die`.
