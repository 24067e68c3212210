# After a restore, a replaced machine could speak for its server

**How it showed.** A server's machine was replaced after the backup, and the operator did not revoke the old one. That was heard first after
the restore, so a job could be released while it still ran on the new one. An independent tester of the operator's tools found it, and it was
[a known issue](restore-forgets-a-replacement.md).

**The cause.** Only the log knew that newer credentials were in use, and a restore forgets that.

**The fix.** An agent that registers with newer credentials revokes its server's older ones. Replicas remember revocations across a restore,
and tell the restored log. They also keep those of servers in `revoked-servers.toml` in their data folders, for a restart.

**What is left.** If every replica has lost that folder too, nothing knows of the successor until it is heard. The old machine then looks exactly
like one that was only switched off for a while, whose report must count. Asking an operator about every machine that has rebooted since the backup would
hold up every restore after a power cut. The same goes for the second or so before a replica with an empty folder hears from one that has kept its own.
So the runbook still has the old credentials revoked, and `test_no_release_rests_on_a_machine_that_was_replaced_since_the_backup` is still expected to fail.

**What it cost.** The log has one revocation for each server whose credentials were renewed, and a restore no longer makes the older ones good again.

**The test.** `tests/scheduler/test_replaced_machines.py`.
