# After an outage, an extension was confirmed for a job in its grace

**How it showed.** All replicas had been down for 25 s. The job was killed all the same. An independent test of the running system
found it.

**The cause.** The job's time was counted in uptime, which leaves such an outage out.

**The fix.** Agents report each task's age. A shim that has reached its limit takes no other, so the answer says so whatever the
log believes. That also covers a restored job in its grace.

**The test.** `test_an_outage_counts_towards_the_limit_and_the_usage` in `tests/scheduler/core/test_extensions.py`, and
`tests/agent/test_confirmations.py`.
