# The queue's referee missed a planted bug that it had caught

With the planted bug that lets later jobs take the first job's quota, the stream of seed 107 passed. It had
failed before commit 7d98222.

That commit put one check in place of another. The new one asks, when the first job loses its place, whether
its quota excuses that. The old one asked at every start whether a job from behind had taken that quota.
Neither covers the other.

The referee has both checks. It costs nothing.

`tests/scheduler/queueing/test_hostile_streams.py::test_a_start_that_takes_the_first_jobs_quota_is_caught`.
