# `why` said both that a job was first and that another went first

An independent test of the dashboard found it.

Until the first job is overdue, servers may be gathered for another. Both facts were true, but the words were
those for any job. The first job is now told that the other may pass it for now.

`tests/scheduler/api/test_reasons.py::test_the_first_job_is_not_also_told_that_another_goes_first`.
