# A replica that was stopped as its proxy started ended with a traceback

**How it showed.** A replica was stopped just after its start, and raised `Bad file descriptor`. Our own tests found it, once, on
a loaded machine.

**The cause.** It closed its listening sockets as soon as it had asked its proxies' tasks to end. One of those could still run,
and hand the sockets to a new proxy.

**The fix.** It waits for those tasks first.

**The test.** `test_a_replica_that_stops_keeps_its_ports_while_a_proxy_may_still_start` in
`tests/scheduler/replication/test_claim.py`.
