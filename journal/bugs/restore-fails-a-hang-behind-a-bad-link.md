# A restore failed a job whose hang a bad link had excused

**How it showed.** From reading, in an independent test of restores. A job with no restarts left hangs behind a lossy link, and is queued again for free. After a restore it had failed for good.

**The cause.** Cuts, and crashes behind a lossy link, are judged from the exits, which servers keep. Only a hang is judged by the log's own findings on links, which a restore forgets.

**The fix.** If a gang that spans racks ended by a hang in the forgotten time, it is held for an operator.

**Its cost.** Such a job is held even if it had really failed.

**The test.** `tests/scheduler/core/test_unproven_work_after_a_restore.py`.
