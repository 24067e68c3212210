# A job that was cancelled during a restore paid for tasks that had ended

**How it showed.** At 100,000 servers, a forgotten job was charged 37,495 accelerator-hours for 30,204. An independent test of the operator's tools found it.

**The cause.** A cancelled job's orphans are not spared, so their agents drop them as they end, and never list the exit. At its adoption each was taken to have run as long as its longest peer. The first guess, that the log ignored the exits, was wrong.

**The fix.** The report in which such a task is first missing dates its end. If its server was silent meanwhile, it is charged until that was last heard.

**The test.** `tests/scheduler/core/test_waits_after_a_restore.py`.
