# A cancellation with a late agent let a script publish half a model

One agent of two was paused, and the job was cancelled. The other server's trainer got its warning, both agreed, saved and
left, and the late server's script published step 3 of 6. A failure beside one trainer did the same, and so did a time limit with no scheduler.

Each shim warned its processes without knowing that the others had held their wrappers. Two phases through the scheduler were
tried first, and undone: a cancelled job ran on for as long as an agent was silent.

Now the shims ask each other, at the steps' port (`agent/shim/peers.py`). One that is to warn its job pauses all of its task, and
tells the others, which do likewise. Only when all have, or are gone, is any process signalled. A shim in a stop asks the others to
hold instead. An exit on another shim's word is never given as the job's cause. The cost: every job of several servers needs port 29937
between them, and its shims load TLS. Each shim whose job has a handler calls every other one. If a shim is silent, as on a server that has lost
power and is not yet fenced, the warning comes 5 s late, and a trainer that has both a handler and a wrapper gets none: see
`silent-shim-costs-the-warning.md`. That gives up a promised warning for a right answer. Shims from before this change do not take part.
`Exit.ended_by`, `Job.awaits_cause`, and `lost_peers` in `Job` and `Launch` are new, and every launch of several servers has a `step_secret`.

Tests: `test_a_cancellation_lets_no_script_go_on_though_its_agent_is_late` and `test_all` in
`tests/end_to_end/test_interruptions.py`, `tests/end_to_end/test_peers.py`, and
`test_a_server_that_ended_on_another_s_word_is_never_the_cause` in `tests/scheduler/core/test_order_of_exits.py`.
