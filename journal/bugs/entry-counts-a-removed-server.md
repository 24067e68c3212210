# A reservation counted a removed server

**How it showed.** It accepted a job of two servers when it had one left. An independent test of the running system found it.

**The cause.** Nothing told the calendar of a removal.

**The fix.** `changes.follow_servers` mends the entries whenever a server is added or removed, or the pods change.

**The test.** `test_a_removed_server_does_not_count` in `tests/scheduler/core/test_calendar_servers.py`.
