# An agent leaves after it said that it was ready

A review found what the two phases of a start leave open. An agent says that it is ready, and is paused or cut off
before the order to start reaches it. The other tasks begin. If the agent stays away for longer than the job's own
trainers wait for a peer, which is some minutes in PyTorch, they exit with an error, and that uses a restart or fails the job.

No message can reach all agents or none, so some such moment remains however many phases there are. It lasts from the
agent's word until the last server's, and one round through the log more.

It is mended for batch scripts and other commands that run once, which now start last. For trainers that start on every
server it is open. To queue the job again for free would start a task twice whose user allowed no restart, so that was not
done. `--restarts 1` covers it.

`tests/scheduler/core/test_standby.py`: `test_a_script_starts_only_once_its_other_servers_can_take_steps` passes, and
`test_no_trainer_waits_for_a_peer_whose_agent_left_after_it_was_ready` is expected to fail.
