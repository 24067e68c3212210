# A late request to join could cost a sound voter

In the model, a request to add a learner arrived after its replica had joined by another. The next replica to join
undid it, and so removed that replica's sound voter, which could cost the quorum for a time. A late undoing left a
spare voter that never ran.

What a late request left in etcd's list of members stayed there until the next join, which by its nature comes when
a member is already down.

While every member votes, each looks for leftovers of its own and takes the step that a joiner would have taken,
which may be to rejoin. That is one more local call in each round. If another member stops between the late request
and that round, the old cost remains: the store stops and compares its disks, and loses nothing.

`tests/store/test_members.py`: `test_a_learner_that_is_added_late_is_cleared_up_before_it_can_cost_a_voter`;
`tests/store/test_model.py`: `test_what_late_requests_leave_is_cleared_up`. What remains is shown by
`tests/store/test_rules.py`: `test_a_late_learner_costs_no_voter_while_another_replica_rejoins`, which is expected to fail.
