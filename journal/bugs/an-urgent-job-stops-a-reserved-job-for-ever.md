# An urgent job stopped a reservation's job for ever

An independent test of the queue found it. Stops for a quota went by priority, but a reservation's jobs claimed the quota first. So the stopped job took back what it had freed.

There is now one order for both: priority, and then the queue's. The cost: a reservation's job can wait for quota behind its own tenant's higher priority. See `journal/one-line-for-a-quota.md`.

`tests/scheduler/queueing/test_quota_lines.py`: `test_an_urgent_job_gets_the_quota_that_was_freed_for_it_beside_a_reservation`.
