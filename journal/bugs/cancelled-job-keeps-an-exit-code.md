# A cancelled job kept the exit code of an earlier crash

The check of a record of clients' requests found it. The code was read from the latest attempt, whatever became of the job.
A cancelled job now has no code and no failed rank.

`tests/scheduler/core/test_true_answers.py`: `test_a_job_that_is_cancelled_before_its_restart_has_no_exit_code`.
