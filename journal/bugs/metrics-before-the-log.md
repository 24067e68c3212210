# A replica gave the cluster's metrics before it had read the log

**How it showed.** A review saw that a revoked key could read `/metrics` from a replica with an old disk, until that had
read the log. The figures of the cluster were also not yet true.

**The cause.** `/metrics` does not wait for the log, since operators need it in an outage.

**The fix.** Until it has read the log once, a replica gives only `hocket_ready 0`, which `/readyz` tells any
stranger, and refuses `/openapi.json`. The cost is that a replica which starts during an outage gives no metrics of its
store or its process until that is over. Its log and `hocket store status` still tell.

**The test.** `test_a_replica_that_has_not_read_the_log_tells_no_more_than_it_would_a_stranger`, in
`tests/scheduler/test_revocations.py`.
