# Backfill within a quota knew only one pool's ends

An independent test of the queue found it. A job of a day passed one that an end in another pool would have given its quota in 25 s.

The line now counts the tenant's running jobs in all pools, its lingering tasks, and its jobs that keep servers. It reads them only for a tenant that is short of quota.

`tests/scheduler/queueing/test_quota_lines.py`: `test_no_job_passes_one_that_an_end_in_another_pool_gives_its_quota`.
