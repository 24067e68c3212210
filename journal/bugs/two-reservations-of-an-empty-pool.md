# Two reservations got the same servers of a new pool

**How it showed.** Both were confirmed while the pool was empty, and each then barred the other's jobs. An independent test of the
running system found it.

**The cause.** An overlap was sought only among the servers that existed.

**The fix.** Two entries also overlap if both take a whole pool.

**The test.** `test_two_reservations_cannot_both_have_a_pools_future_servers` in `tests/scheduler/core/test_calendar_servers.py`.
