# A replica gave the cluster's metrics before it had read the log

**How it showed.** A review saw that a revoked key could read `/metrics` from a replica with an old disk, until that had
read the log. The figures of the cluster were also not yet true.

**The cause.** `/metrics` does not wait for the log, since operators need it in an outage.

**The fix.** Until it has read the log once, a replica gives only the metrics of its own health. A revoked key can still
read those from a replica with an old disk, in that time.

**The test.** `test_a_replica_that_has_not_read_the_log_gives_only_its_own_metrics`, in
`tests/scheduler/test_revocations.py`.
