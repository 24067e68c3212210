# A late request to join could cost a sound voter

In the model, a request to add a learner arrived after its replica had joined by another. The next replica to join
undid it, and so removed that replica's sound voter. With one of three already stopped, that cost the quorum.

A late learner looked just like a join that was left unfinished, whose old voter must go because a request to remove
it may be on its way. A first fix had each replica clear up its own while all was well. That still removed the voter,
and came too late if another member had stopped.

A learner's address now names the voter that it replaces. If its replica has another, the learner came late, nobody
removes that voter on its account, and anybody removes the learner at once. It costs one more call in a join, and
one in each round for clearing up. Earlier releases can read the new address, and their learners are undone as before.
[A late placeholder](late-placeholder-costs-the-quorum.md) is another matter.

`tests/store/test_late_requests.py`: `test_a_late_learner_costs_no_voter_though_another_replica_has_stopped`, with real
members, and `test_in_no_order_of_requests_is_a_replica_left_with_no_voter_and_no_learner`, which tries every order.
`tests/store/test_rules.py`: `test_a_late_learner_costs_no_voter_while_another_replica_rejoins`.
