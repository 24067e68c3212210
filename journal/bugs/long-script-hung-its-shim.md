# A long script hung its shim, and could not be ended

**How it showed.** A script with one line of 500,000 short words printed `a: srun: not found`. It then outlived its time limit and a cancellation. An independent test of the servers found it.

**The cause.** For each complaint the shim searched the script with a quadratic pattern. That held Python's lock, so the shim's watchdog stood still too.

**The fix.** The script is read once, in linear time, for the words that stand before an `srun`. And [the agent ends what is overdue](../the-agent-ends-what-is-overdue.md), whatever stalls a shim.

**The tests.** `tests/agent/test_odd_texts.py` and `tests/agent/executor/test_overdue.py`.
