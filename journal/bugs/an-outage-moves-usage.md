# What ran in an outage counted in the hour after it

**How it showed.** `usage --since` had more than the site could give. An independent test of the core found it.

**The cause.** The first entry after the outage took a reading, before any agent had told its tasks' ages.

**The fix.** When the date jumps while jobs are placed, the reading waits a minute. What an agent tells later than that still counts in the
next hour.

**The test.** `test_what_ran_in_an_outage_is_of_that_time` in `tests/scheduler/history/test_in_the_state.py`.
