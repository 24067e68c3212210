# The test of a rolling restart failed on a busy machine

It compared a job's whole status before and after. That holds the job's latest sample of use, which comes some seconds after its start, so
the test passed only if it was quicker. The cause is from reading, since the output of the failure was cut short. It now compares all the
rest.

`tests/end_to_end/test_maintenance.py`: `test_a_rolling_restart_disturbs_no_job`.
