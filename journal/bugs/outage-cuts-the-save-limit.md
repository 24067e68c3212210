# With the scheduler away, a gang had three quarters of its save limit

**How it showed.** A job of two servers reached its time limit in an outage, and was killed in a save of 17 s, where it had 20. An
independent check of the promises found it.

**The cause.** Each shim first waited a quarter of the save limit for the scheduler's word, and only then asked the others. And on
any server the first look at the checkpoint, of up to 10 s, came out of the save limit.

**The fix.** At a time limit a shim asks the others as soon as it is held. The save limit of any other stop begins after that
look, so a stop can take that much longer. If a peer cannot be reached and the scheduler is away too, the wait is still taken from
the save: others' latest starts rest on the job being gone in time.

**The test.** `test_a_wait_for_the_scheduler_takes_nothing_from_a_save_at_the_time_limit` in `tests/end_to_end/test_peers.py`.
