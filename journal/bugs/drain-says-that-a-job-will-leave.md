# `drain --move` said that a job would leave, and it stayed

An independent test of the core found it. One of its tasks had finished, so it counted as ending, and was
neither asked nor named. It is now named among those that cannot be stopped.

`tests/scheduler/core/test_true_answers.py`: `test_a_drain_does_not_say_that_a_job_will_leave_because_one_task_has_finished`.
