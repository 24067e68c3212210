# A shim's work for steps is outside its job's limits (open)

A review noted that a job that starts steps can send its shim requests without pause, which the shim serves on any core.

The shim stays outside the task's cgroup, so that the job can neither starve it nor have it killed for memory. Its
requests are bounded in size and number, and Python keeps it to about one core.

It is not fixed. We considered putting the shim, or only its threads for steps, on the job's own cores. A job could then
starve a thread that holds Python's lock, and so put off its own time limit, which is worse. A fix needs steps to be
served by a separate process in the job's cgroup.

`tests/agent/test_hostile_jobs.py`: `test_a_job_cannot_keep_its_shim_busy_on_its_neighbours_cores`, which is expected to
fail.
