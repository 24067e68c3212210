# The dashboard asked about one part, and cancelled the whole set

A test in a real browser found it. A waiting set ends with any part, a heterogeneous job with its script, and jobs that wait for a success end too.

A job's status now names what a cancellation would end, and the question lists that. The search looks at 200 jobs at most, and says if there may be more. Jobs that wait for single elements are not named when a whole array is cancelled.

`tests/web/test_jobs.py`: `test_the_question_names_all_that_would_end`.
