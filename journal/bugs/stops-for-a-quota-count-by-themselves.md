# Stops for a quota freed too much, or freed it for nobody

An independent test of the queue found it, in two forms. The stops kept their own note of each other pool's first job. That counted a job twice once it had started, and counted jobs that claim nothing. Reading showed a third form: a low job passed in the very round in which a stop was decided, and took the part of the quota that was already free.

The note is gone, and stops walk the tenant's line as it is in that round. After a stop the planner looks again at who may start, which costs one more look.

`tests/scheduler/queueing/test_quota_lines.py`: `test_a_job_that_has_just_started_in_another_pool_is_counted_once`, `test_an_urgent_job_that_has_its_quota_stops_nobody_for_it`, `test_no_job_passes_an_urgent_one_as_a_stop_is_decided_for_it`.
