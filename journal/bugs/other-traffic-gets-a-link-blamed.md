# Other traffic gets a sound link marked as bad (open)

**How it shows.** Traffic that is no job's, or is not TCP, slows jobs' bursts for 20 s. It was among the known issues.

**The cause.** Hocket does not see that traffic, so it puts the delay down to the link.

**The fix.** None was built. [The design](../finding-a-bad-link.md) says which counters that would need.

**The test.** `test_other_traffic_that_slows_a_job_is_no_fault_of_the_link` in `tests/scheduler/telemetry/test_links.py` is expected to fail.
