# A download counted as a hang

**How it showed.** An independent test of the servers had a restart fetch its checkpoint by recv(2).

**The cause.** The kernel does not count that as reading.

**The fix.** What the task's TCP sockets receive counts as loading, and so does what it writes.

**The test.** `test_a_restart_that_downloads_is_loading` in `tests/agent/test_false_alarms.py`.
