# A short script halted every replica, if its second server never started

A review ran random commands through the state machine. A job's command ran once, and ended well on its first server.
Its other server was fenced, or handed its task back, before that was seen to start. Applying that entry raised, which
halts every replica.

The new table of verdicts calls a server that only waited `finished`, so the job succeeded. But it was still `starting`,
and the table of transitions had no arrow from there to `succeeded`.

It has that arrow now. The command has done its work, so the job must not run again. That costs nothing.

`tests/scheduler/core/test_runs_once.py::test_it_succeeds_though_another_server_is_never_seen_to_start`.
