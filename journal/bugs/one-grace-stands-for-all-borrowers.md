# One grace stood for all borrowers

An independent test of the queue found it, in two forms. A borrower that only waited moved the first job's shown latest start by its grace, and stopped backfill. And a borrower of 20 s waited for an hour, because its grace did not fit into a promise that it could not delay.

A new promise still leaves time for waiting borrowers. But what is shown, and what backfill allows for, now go by those that run. A borrower may start with any grace if its limit ends it before the first job is sure of room. Showing a latest start reads each running borrower once.

`tests/scheduler/queueing/test_waiting_borrowers.py`: `test_a_borrower_that_only_waits_moves_no_latest_start_and_stops_no_backfill`, `test_a_borrower_that_will_be_gone_in_time_starts_whatever_its_grace`.
