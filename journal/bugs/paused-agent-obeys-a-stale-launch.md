# A paused agent started a job inside a maintenance

**How it showed.** It resumed a minute after the launch had been called off. An independent test of the running system found it.

**The cause.** The last order in its socket was the plain launch, since the replica had hung up.

**The fix.** An agent that has sent no ping for 6 s drops its connection unread, and gets fresh orders.

**The test.** `test_an_agent_that_stood_still_obeys_only_fresh_orders` in `tests/agent/test_confirmations.py`.
