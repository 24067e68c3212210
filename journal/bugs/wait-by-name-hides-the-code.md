# `wait --name` hid a pipeline's exit code

An independent test of earlier leads found it. It exited as the newest job that had not succeeded, which was a cancelled dependent.
With filters it now exits as the job that failed first.

`tests/cli/test_filters.py`: `test_a_wait_by_name_exits_as_the_first_job_to_fail`.
