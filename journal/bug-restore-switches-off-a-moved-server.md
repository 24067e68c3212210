# After a restore, a server that had been moved was switched off

**How it showed.** After the backup a server was removed and added again, which gave it a new number. After the restore its old number
was silent, so the power command was run for its name, under a running job. And it could be neither added, removed nor fenced, so no job
could be released. An independent tester of the operator's tools found it.

**The cause.** Automatic fencing trusted the backup's word on whose machine a name is. And `server add` refused any name that the backup had.

**The fix.** A server that has not been heard since a restore is never switched off. If an agent calls under the next number, `server add`
accepts such a server's name, and removes its old number. Releases then wait for the new number's report.

**What it cost.** A server that died before or during a restore needs an operator's fence, even with a power command.

**The test.** `tests/scheduler/core/test_moved_servers.py`.
