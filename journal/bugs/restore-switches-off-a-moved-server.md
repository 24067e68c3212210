# After a restore, a server that had been moved was switched off

**How it showed.** After the backup a server was removed and added again, which gave it a new number. After the restore its old number
was silent, so the power command was run for its name, under a running job. And it could be neither added, removed nor fenced, so no job
could be released. An independent tester of the operator's tools found it.

**The cause.** Automatic fencing trusted the backup's word on whose machine a name is. And `server add` refused any name that the backup had.

**The fix.** A server that has not been heard since a restore is never switched off.

**Still open:** releases wait until that machine is switched off and its old number is fenced and removed. We had `server add` accept its name if an agent
called under the next number, and remove the old one. That was undone, since the caller may be another machine: an independent tester repeated an `add`
for a server that was only away, and its job ran twice. Nor did it help if two servers of one job had been moved.

**What it cost.** A server that died before or during a restore needs an operator's fence, even with a power command.

**The test.** `tests/scheduler/core/test_moved_servers.py`, of which one is expected to fail.
