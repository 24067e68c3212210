# All of a CPU job's core-hours fell in its last hour

**How it showed.** `usage --until` showed none for a job that had run for hours. An independent test of the running system found
it.

**The cause.** An attempt's cost was written out three times, and the hourly reading lacked the cores.

**The fix.** `costs.cost_of` is the one place.

**The test.** `test_each_hours_reading_has_the_cores_of_running_jobs` in `tests/scheduler/core/test_cpu_jobs.py`.
