# A stop just before the limit failed a job that asked to be requeued at it

A review suspected it, and a test of the scheduler's state showed it: a job that was stopped with a second of its limit
left ran again for a few seconds, had no handler yet at its limit, and failed.

A job that does not save at its limit is not renewed, lest it go round for ever. That took no account of how little time
it had had.

An attempt that had less than half of the limit is renewed even so. The next has all of it, so this cannot repeat. It
costs one more attempt of a job that truly cannot save.

`tests/scheduler/core/test_verdicts.py`: `test_a_job_that_a_stop_left_no_time_to_start_gets_one_whole_limit`.
