# One tenant's quota kept another from their reservation

An independent test of the core found it. Two jobs that their quota held back claimed the reservation's idle servers in its queue, and no later job
could pass them. Such jobs now claim nothing there.

`tests/scheduler/queueing/test_waits_beside_room.py`: `test_jobs_that_a_quota_holds_back_keep_nobody_from_their_reservation`.
