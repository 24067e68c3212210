# With a replica down, one wrong clock let jobs into a calendar entry, or made them leave late

**How it showed.** It was among the known issues.

**The cause.** Neither of two replicas can outvote the other.

**The fix.** While a bare majority is in reach, the median of up to 99 agents' clocks has one vote. The date still lies between the replicas' own,
so wrong servers alone move nothing. Agents take up to eight pings to notice a step.

**The test.** `tests/scheduler/test_calendar_clocks.py`.
