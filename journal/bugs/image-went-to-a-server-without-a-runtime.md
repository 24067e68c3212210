# A job with an image went to a server without a runtime

**How it showed.** An independent test of the leads named a runtime on one of two servers.

**The cause.** Admission asked whether any server had one, and placement never asked.

**The fix.** The planners hear which servers have one, and treat the others as too small for such a job. The validator checks it too.

**The test.** `tests/scheduler/queueing/test_runtimes.py`.
