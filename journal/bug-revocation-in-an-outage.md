# An old disk forgot a revocation that was made in an outage

**How it showed.** An independent check revoked a user while the store had no quorum, and then brought a replica back with
an old disk. In 1 of 20 tries that replica served the user two reads.

**The cause.** The revocation was only in the other replicas' files, and they need a leader to tell the log. The old replica could
read the log first. It [asked for their files](bug-restore-and-old-disk-forget-revocation.md) only if the store had been restored.

**The fix.** Every replica that starts asks (`_take_part` in `scheduler/service.py`). So every site now pays what a restored one did.
A start takes a second longer if another replica's machine is silent. A replica that starts serves nothing until it reaches
enough supervisors to make a majority with itself, even if the store has a quorum.

**Still open** on a site with its own etcd, which has no supervisors. One replica is enough there, and it cannot tell
whether the others are dead or have yet to speak. Waiting for most of them would take that away.

**The tests.** In `tests/scheduler/test_revocations_after_a_restore.py`, the `outage` case of
`test_it_serves_nobody_until_it_knows_what_most_replicas_have_revoked`. The test after it is expected to fail.
