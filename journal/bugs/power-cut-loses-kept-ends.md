# A power cut lost the ends that a restore needs

**How it showed.** A job succeeded 8 s before its server lost power, and was unknown after a restore. An independent test of the record that clients see found it.

**The cause.** Its end was written with no sync, and its synced record was then removed. A full disk lost the end in silence too.

**The fix.** The end is synced first, and the record stays while the end cannot be written. That costs two syncs a task, off the path of the next start. See [the design](../a-restore-loses-nothing-that-a-server-knows.md).

**The test.** `tests/agent/test_kept_ends.py`.
