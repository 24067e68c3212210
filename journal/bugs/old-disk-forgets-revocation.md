# An old disk forgot a revocation

**How it showed.** A replica that was put back from a snapshot served a revoked operator again.

**The cause.** Revocations were only in a file on each replica's disk.

**The fix.** Each replica puts what the log lacks into it, with the new command `Revoke`, and obeys both
(`scheduler/api/revocations.py`). It refuses requests until it has read the log once; only the metrics of its own health,
with no figure of the cluster, and the description of the API are served before. After a restore the files and the replicas' memories tell the log again.
Since a revocation now lasts for good, new credentials are dated after it even if the clock that made it was ahead.
The cost is a new command and field in the log's format.

**The test.** `test_a_replica_with_an_old_disk_does_not_serve_the_revoked` and the two after it, in
`tests/scheduler/test_revocations.py`.
