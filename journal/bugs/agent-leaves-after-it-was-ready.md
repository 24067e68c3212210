# An agent that left after it said that it was ready failed the job

A review found what the two phases of a start left open. An agent said that it was ready, and was paused or cut off before the
order to start reached it. The other tasks began. If it stayed away for longer than their trainers wait for a peer, they exited with an error.

No order can reach all agents or none, and each shim started its processes at once. To queue the job again would have started a task twice.

Now a shim starts its processes only once every server has its shim (`agent/shim/peers.py`). The scheduler says so when all have been
reported. If that takes over a second, the shim asks the others itself, so an agent that leaves after starting its shim holds up nobody. A batch
script starts last, as before. The cost: a job of several servers starts one round through the log later, and each of its agents gets one more order.
While it waits for an agent, its time limit does not run. `Launch.awaits_peers` is new.

Tests: `test_no_process_starts_until_every_server_has_its_shim` and `test_and_then_they_start_without_an_agent` in
`tests/end_to_end/test_peers.py`, and `test_no_trainer_waits_for_a_peer_whose_agent_left_after_it_was_ready` in `tests/scheduler/core/test_standby.py`.
