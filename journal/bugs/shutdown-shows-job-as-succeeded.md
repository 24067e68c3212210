# A shutdown showed a half-done job as succeeded

A server was shut down under a job that leaves with 0 on SIGTERM. Sometimes the job was `succeeded`, and was never run
again. An independent check met the same by chance.

The shim knew of a shutdown only if its wait returned SIGTERM. If it woke for anything else and found the job gone, it
reported success with that signal still pending.

When it sees the job's end, the shim now looks at every order that has come, whether taken or pending. The cost is that
a job which ends well just before a shutdown, and before its shim has seen that, counts as lost.

`tests/agent/shim/test_outcome.py`: `test_a_job_that_leaves_before_its_shim_has_taken_a_shutdown_s_signal_is_lost`.
