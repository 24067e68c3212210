# A change of leader gave steady jobs new plans

Where flows are not seen, two jobs had taken turns on one plan for an hour. After a change of leader both got
new plans, and `why` said that their loops were declared, though nobody had declared any.

The planner was given a job's latest profile as the declared one. It takes an adopted profile as measured only
if it differs from the declared one, so it never did, and learned the loop afresh from the next twelve.

A request has the declared profile and the learned one apart. It costs nothing: requests are not stored, and
go only to the replica's own planner.

`tests/scheduler/queueing/test_learned_loops.py`: `test_a_change_of_leader_replans_no_steady_job` and
`test_a_job_that_is_queued_again_keeps_its_measured_loop`.
