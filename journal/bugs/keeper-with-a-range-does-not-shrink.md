# A resizable job that has lost a server waits beside those that it keeps (open)

**How it shows.** It waits for up to 10 minutes, even if it would end sooner on the rest. An independent test of the running system found it.

**The cause.** Its room is mended only at the size that it had. No fix was built. It costs only time, and for a long job the wait is the better choice.

**The test.** `test_a_short_job_with_a_range_shrinks_rather_than_wait_for_a_server` in `tests/scheduler/queueing/test_kept_servers.py`.
