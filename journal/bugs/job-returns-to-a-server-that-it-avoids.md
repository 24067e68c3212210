# A job used all its restarts on a bad server that it could do without

**How it showed.** All five attempts crashed on one server, and the job failed. One was resizable, and filled its pool. Another excluded a server that was also drained.
An independent test of the running system found both.

**The cause.** A job avoids a server only if the rest are enough. That was asked at a range's largest size. And a server that was both unusable and excluded or avoided was subtracted twice.

**The fix.** The rest are counted, and a job with a range is sized to them. The tests' own reckoning of latest starts had the same double count.

**The test.** `test_it_leaves_a_server_on_which_it_keeps_crashing_if_it_can_do_without` in `tests/scheduler/queueing/test_kept_servers.py`.
