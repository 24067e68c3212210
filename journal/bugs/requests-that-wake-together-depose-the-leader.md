# 64 requests of one user all ran before any was charged

**Found by** an independent test of users' rights. Each took 50 ms, and together they deposed the leader.

**Cause.** A caller's credit was looked at only as a request came in. Each first waits for the log, which costs nothing, so all were let in, and they woke in one turn of the event loop.

**Fix.** A request awaits its caller's credit before each stretch of its work. A cancellation does not wait. The cost falls on a caller who is over the limit: such a request may now run out of time after its write, and is then answered as unknown.

**Tests.** `tests/scheduler/api/test_shares.py`.
