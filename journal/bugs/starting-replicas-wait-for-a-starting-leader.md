# Replicas that had started waited for a leader that had not

Found in the timeline of a storm at full size. The first replica to have replayed the log stood for election 1.5 s later, if the last leader was slower to start.

It counted the entries that it replayed as signs of that leader's life. They now count as of its first reading of the head. If the log has moved on since, its bid fails like any other.

`test_the_first_to_have_started_does_not_wait_for_a_leader_that_is_starting` in `tests/scheduler/replication/test_replay_time.py`.
