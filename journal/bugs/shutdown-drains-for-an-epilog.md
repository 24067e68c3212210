# A shutdown began epilogs, left without them, and drained the server

**How it showed.** An epilog that needs a service which had already stopped failed, and the server came back from its reboot drained. An independent test of the servers found it.

**The cause.** The last agent held back launches but not hooks, and did not wait for them.

**The fix.** It runs them on purpose, even with no scheduler, and waits for them. A failure in a shutdown is only logged. Running no hook at all would have left a guest's nodes, which do not reboot, uncleared.

**The cost.** A shutdown lasts as much longer as its epilogs take, within the unit's `TimeoutStopSec`.

**The test.** `tests/agent/core/test_last_agent.py`.
