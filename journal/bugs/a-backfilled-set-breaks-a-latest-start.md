# A backfilled set broke a latest start

An independent test of the queue found it. One part was backfilled by its limit, and then held its server while another part waited out a borrower's grace in another pool.

A tentative group is now backfilled only as a job with no limit would be, so a set in several queues may wait longer. A promise that is made while such a set is on standby still counts the part's limit from its placement. That was read, and not tested.

`tests/scheduler/queueing/test_sets_decided_whole.py`: `test_a_set_that_awaits_a_borrower_elsewhere_does_not_pass_the_first_job`.
