# A replica that could not reach etcd's leader never rejoined

It was a limit that we had written down. With the link between two of three replicas broken, one of them was rebooted.
If the other led etcd, it stayed a learner until the link was mended, so the store could not bear another failure.

Only etcd's leader feeds a learner, and nothing moved the lead.

A leader that has heard of a learner only through others for 3 s passes the lead to a member that reaches all that it
hears of. That member has no such learner, so the lead moves once. It costs a moment with no leader. If no member
reaches all, as in a chain of five, the lead stays, and the learner waits for a link while the others serve.

`tests/store/test_stranded_learner.py`: `test_the_lead_moves_to_a_member_that_the_learner_reaches`.
