# A server that was heard was switched off

**How it showed.** In a check of relays, one was ordered off 2.3 s after its agent had reached a relay whose replica had just been cut off.

**The cause.** The leader went by the log alone, which such a replica cannot write to.

**The fix.** Before it orders off what is on, the leader asks every replica for the agent. It also waits 16 s after a replica falls silent,
by when that one's agents have moved. An agent that comes after the order is still too late, and one with expired credentials cannot be
heard.

**The test.** `test_a_server_that_may_be_heard_is_not_switched_off` in `tests/scheduler/agents/test_needless_fences.py`.
