# After a restore, a replaced machine could speak for its server

**How it showed.** A server's machine was replaced after the backup, and the operator did not revoke the old one. That was heard first after
the restore, so a job could be released while it still ran on the new one. An independent tester of the operator's tools found it, and it was
[a known issue](restore-forgets-a-replacement.md).

**The cause.** Only the log knew that newer credentials were in use, and a restore forgets that.

**The fix.** An agent that registers with newer credentials revokes its server's older ones. Replicas remember revocations across a restore,
and tell the restored log. They also keep those of servers in `revoked-servers.toml` in their data folders, for a restart.

**If the replicas have lost those folders too,** nothing knows of the successor until it is heard, and the old machine looks like one that was only
switched off for a while. Asking an operator about every machine that has rebooted would hold up every restore after a power cut. So the question is put only when
the revocations may be lost. Each replica notes under which restore it first followed the log, and tells a restored log if that was no later than the backup's. Once a majority has,
one of them saw any replacement. Otherwise releases and cancellations wait for `hocket trust-machines`.

Three simpler signs were rejected. One replica's word is not enough, since it may have been down during the replacement. The age of its folder needs a clock, which a new
machine may have wrong. And sound store disks at the restore prove nothing if it is the second restore in a row.

At first only machines that had rebooted were doubted. But one that was replaced while it stayed on sends the same report as one that was never replaced.
Doubting all costs one command after such a restore, and needs no record for each server.

**What is left.** A successor that was given a copy of the old credentials revokes nothing. If the replicas keep their folders, nobody is asked.

**What it cost.** The log has one revocation for each server whose credentials were renewed, and a restore no longer makes the older ones good again.

**The test.** `tests/scheduler/test_replaced_machines.py` and `tests/scheduler/core/test_rivals.py`.
