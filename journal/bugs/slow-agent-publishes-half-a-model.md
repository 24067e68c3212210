# A late agent let a script publish half a model

One agent of two was paused for 3 s as a stop came (also `late_server_publishes_half`). The other server's process was
signalled, both agreed, saved and left, and the script on the late server published.

A stop had one phase: each shim signalled its trainers without knowing that the others had paused their scripts.

Now every task first holds its wrappers and reports that, and the scheduler orders the signal once all have or are gone
(`agent/shim/stop.py`). At a time limit the first shim to hold makes the scheduler tell the others. There it waits for a
minute at most, since the limit must not need a scheduler. The cost: one more round through the log, and a stop waits for a
silent server until that is back or fenced. `Launch.hold`, `TaskStatus.held`, `Task.held` and `Job.held_tasks` are new.

Tests: `test_a_sample` in `tests/end_to_end/test_interruptions.py`,
`test_a_held_task_is_not_signalled_and_a_new_agent_learns_that_it_is_held` in `tests/agent/shim/test_wrappers.py`, and
`test_no_server_signals_until_each_holds_its_wrappers_or_is_gone` in `tests/scheduler/core/test_stops.py`. For a shutdown, see
`shutdown-publishes-half-a-model.md`.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_a_held_task_is_not_signalled_and_a_new_agent_learns_that_it_is_held`.
