# Jobs went to a server that had just been switched off

**How it showed.** An independent test of the servers ended a cut while the power command ran.

**The cause.** The order was closed at once, though a machine that loses power closes no connection and stays `up` for 6 s.

**The fix.** The fence comes first, and the order stays open until the log has its servers as silent.

**The test.** `test_a_server_that_returned_as_it_was_switched_off_takes_no_job` in `tests/scheduler/agents/test_needless_fences.py`.
