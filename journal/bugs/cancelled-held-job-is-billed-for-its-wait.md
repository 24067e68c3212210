# `sacct` billed a held job for its wait

**How it showed.** A job that was held for a fenced server was cancelled. Its row then lasted until the cancellation. An independent test of restores found it.

**The cause.** The end of its attempt was noted only if that end was not final, so the job's own dates stood for the attempt's.

**The fix.** It is noted whenever the job goes on waiting. A job that later finishes at that very date still has one row.

**The test.** `tests/scheduler/core/test_waits_after_a_restore.py`.
