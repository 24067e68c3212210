# After a wide eviction, the planner thought that savers could not save

**Who found it.** An independent test of loans, on a site of 1,050 servers. The fix for wide evictions had caused it.

**How it showed.** A borrower had saved in half a second. The next owner spared it, and evicted one that lost all its work.

**Cause.** The planner was told the time at which it heard of an end. Once [ends could wait to be booked](../evictions-and-ends-in-bulk.md), that wait counted as part of the save, or of the run.

**Fix.** A departure keeps the uptime at which the log had its exit, and a closed attempt keeps the last of those. Every kind of end is dated by that.

**Cost.** One more number in each job that has run.

**Test.** `test_the_planner_does_not_take_the_wait_for_a_part_of_the_save` in `tests/scheduler/core/test_departures.py`.
