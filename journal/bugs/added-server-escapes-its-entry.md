# A server that was added again took jobs in its maintenance

**How it showed.** The calendar went on showing its name. An independent test of the running system found it.

**The cause.** An entry keeps numbers, and the server had a new one.

**The fix.** The new number succeeds the old, unless another reservation has the server's new pool.

**The test.** `test_a_server_that_is_added_again_is_back_in_its_entries` in `tests/scheduler/core/test_calendar_servers.py`.
