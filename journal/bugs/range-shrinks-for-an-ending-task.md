# A job ran at half its size because a task took a second longer to end

`test_a_script_learns_the_size_that_its_quota_allows` failed once on a loaded machine: under a quota of 2, an
element ran at size 1. That run's logs were not read. This cause was found in the code, and gives the same
result on simulated time.

A job is partly released a second after its first task ends. The next job of the tenant then took the part of
the quota that was free, and kept that size for life. Now a job that has not been first waits if tasks that
have lingered for under 30 s hold quota that would make it larger. Such a start may come 30 s and one tick of
the planner later.

`tests/scheduler/queueing/test_waits_beside_room.py::test_a_range_does_not_shrink_for_quota_that_is_about_to_be_free`.
