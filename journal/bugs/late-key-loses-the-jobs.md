# A key that came after the restore lost the jobs since the backup

**How it showed.** On a new site the old key was copied after the restore, as the runbook said. Later jobs were gone, and one that had succeeded ran again at its release. An independent test of the operator's tools found it.

**The cause.** Tickets that could not be opened were dropped in silence, and their server was never asked again.

**The fix.** The log notes the key, `doctor` names it, and those jobs cannot be released. The server is asked again when the key is at hand, and takes no new job while it answers. See [the design](../a-restore-loses-nothing-that-a-server-knows.md).

**The test.** `tests/scheduler/core/test_late_tickets.py`, and `tests/end_to_end/test_the_runbooks_restore.py`.
