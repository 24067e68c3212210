# An old disk forgot a revocation that was made in an outage

**How it showed.** An independent check revoked a user while the store had no quorum, and then brought a replica back with
an old disk. In 1 of 20 tries that replica served the user two reads.

**The cause.** The revocation was only in the other replicas' files, and they need a leader to tell the log. The old replica could
read the log first. It [asked for their files](restore-and-old-disk-forget-revocation.md) only if the store had been restored.

**The fix.** Every replica that starts asks (`_take_part` in `scheduler/service.py`). So every site now pays what a restored one did.
A start takes a second longer if another replica's machine is silent. A replica that starts serves nothing until it reaches
enough supervisors to make a majority with itself, even if the store has a quorum.

A site with its own etcd has no supervisors, so there the replicas ask each other, with two new messages. One replica used to be
enough to start there, and now it takes most of them.

**The tests.** In `tests/scheduler/test_revocations_after_a_restore.py`, the `outage` case of
`test_it_serves_nobody_until_it_knows_what_most_replicas_have_revoked`, and the test after it.
