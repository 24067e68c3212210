# Other traffic gets a sound link marked as bad

**How it shows.** Traffic that is no job's, or is not TCP, slows jobs' bursts for 20 s. It was among the known issues.

**The cause.** Hocket does not see that traffic, so it puts the delay down to the link.

**The fix.** Each agent takes its jobs' TCP from its interfaces' counters every 4 s, and reports a bound on the rest when that rises, and every 30 s.
Replicas share the bounds. Their sum counts as use of every link above those servers, and excuses losses up to its share of the load.
Reporting whole counters was rejected, since every busy server would send them all the time. Machines with no agent are still unseen.

**The tests.** `test_other_traffic_that_slows_a_job_is_no_fault_of_the_link` in `tests/scheduler/telemetry/test_links.py`, and the last in `tests/agent/network/test_in_lab.py`.
