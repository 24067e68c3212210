# With a replica down, a leader's wrong clock let jobs into a calendar entry

**How it showed.** It was among the known issues.

**The cause.** Neither of two replicas can outvote the other.

**The fix.** While a bare majority is in reach, the median of up to 99 of the leader's agents' clocks has one vote on its dates. Those still lie between
the replicas' own, so wrong servers alone move nothing.

**What failed.** At first that vote also counted on whether a job must leave. But agents take up to eight pings to notice a step, and until then seem to agree
with it. An independent test of the fix had a training killed two days early. Our test had given the pings exact errors.

**What stays.** Jobs get in during those pings, or if the leader has no agent. And they leave late if the other replica lags.

**The test.** `tests/scheduler/test_calendar_clocks.py`.
