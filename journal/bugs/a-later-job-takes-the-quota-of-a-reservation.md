# A later job took the quota of a reservation's first job

An independent test of the queue found it. Every job of a reservation counted as choosy, and a choosy job claims quota only while it has room. The reservation then stood idle.

A tenant's first job that lacks room in a reservation now claims too. Later ones do not, so the cost is at most one job's worth of the quota.

`tests/scheduler/queueing/test_quota_lines.py`: `test_a_later_job_leaves_the_quota_to_the_first_job_of_a_reservation`.
