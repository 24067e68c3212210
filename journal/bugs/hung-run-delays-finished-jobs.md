# A hung run of `finished_job_command` delays the others

This was a known issue. A round ended with its last run, so one that hung delayed later jobs for a minute. If all 64 hung, the first failure
was reported after 8 minutes.

Runs now outlast a round, which records those that have ended. Retries get only half of the 8 places. The log still holds only the serial up
to which all were tried, so a run that hangs lets the next 63 jobs pass, and no more for that minute. That bounds what a new leader repeats.

Three tests in `tests/scheduler/history/test_announcer.py` show it, beginning with `test_one_run_that_hangs_does_not_hold_up_a_later_job`.
