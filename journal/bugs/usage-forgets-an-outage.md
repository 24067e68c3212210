# Nobody was charged for the time in which all replicas were down

**How it showed.** A job of 60 s counted for 13. An independent test of the running system found it.

**The cause.** Usage was counted in uptime.

**The fix.** What a task's age shows beyond that is added, to fair share too. Dates alone would invent usage whenever a clock is
stepped, so they only bound it. A task that ended while its agent was down as well gets its age from the
date of its shim's record.

**The test.** `test_an_outage_counts_towards_the_limit_and_the_usage` in `tests/scheduler/core/test_extensions.py`, and
`tests/agent/test_remembered_ends.py`.
