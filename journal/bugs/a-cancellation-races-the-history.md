# A cancellation said that there was no such job

An independent reading of the API found it. The job had ended and left for the history between the request's read and its write.
The answer now comes from the history.

`tests/scheduler/core/test_true_answers.py`: `test_a_job_that_leaves_for_the_history_as_it_is_cancelled_is_still_found`.
