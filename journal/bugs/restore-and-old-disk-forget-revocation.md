# A restore and an old disk together forgot a revocation

**How it showed.** In the fault run's `revoked-and-disaster`, a backup from before a revocation is restored, and one
replica starts with an old `revoked.toml`. That replica served the stolen credentials, and acknowledged their jobs, until
another had told the log again. That takes a leader: some milliseconds at best, and a second in that schedule.

**The cause.** The log mends an old disk, and the files mend a restored log. But a replica served as soon as it had read
the log, without waiting for anybody's file to reach it.

**The fix.** Where the store was ever restored or recovered, a replica asks the others' supervisors for their files
before it reads the log. It goes on once it knows those of a majority, its own among them, and of all that answered
(`learn_from_most` in `scheduler/api/revocations.py`). The supervisors have a new route for that, `/revoked`; one of an earlier
release counts as having revoked nobody. The cost falls only on such a site, but for good. A replica that starts
takes a second longer if another's machine is silent, and serves nothing until it reaches enough of the others to make a majority.
A site's own etcd has no supervisors, and its replicas are not told of a restore, so this does nothing there.

**The test.** `tests/scheduler/test_revocations_after_a_restore.py`:
`test_it_serves_nobody_until_it_knows_what_most_replicas_have_revoked`.
