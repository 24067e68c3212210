# A quota voided the maximum wait of fair share

Within a tenant that had a quota, a heavy user's job waited 80 hours, where the maximum wait and the maximum
delay came to 15.

The maximum wait runs from when a job becomes its user's next. That was noted only among jobs that had won a
part of the quota, which they claim in the order of fair share. A job that lost the quota by fair share alone
was never noted.

Each user's next job is noted before quotas are claimed, among those that the whole quota could hold. Once its
maximum wait is over, it also claims the quota against other pools. It costs nothing.

`tests/scheduler/queueing/test_features_together.py::test_a_quota_does_not_void_the_maximum_wait`.
