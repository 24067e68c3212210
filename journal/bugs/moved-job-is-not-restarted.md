# A job was stopped to be moved, and then left in the queue

Under fair share a running job was told to save, for a better place. It saved, and then waited 72 hours while
that place stood idle.

Once it was queued, fair share left it out, since its user held too much, and so its room was given up. A
quota did the same: a waiting job of the tenant took the part that the moved job had held.

A job that has a room is always considered, and is exempt from giving way. A job is not moved while its
tenant's waiting jobs, in any pool, want more than the quota has left, and it claims its part again before
jobs of its priority that came while it saved. The log's count of its stops tells that to a new leader too.
The cost: such jobs stay in a poor place for that long.

`tests/scheduler/queueing/test_features_together.py`:
`test_a_job_that_is_moved_runs_again_though_its_user_holds_much`,
`test_nor_does_it_lose_its_quota_to_a_job_that_comes_while_it_saves`,
`test_nor_if_the_leader_changes_just_as_it_has_saved` and
`test_a_job_is_not_moved_while_others_wait_for_its_quota`.
