# Clocks that jumped outvoted one that had not

**How it showed.** A review of the known issues listed it. If two of three replicas' clocks jumped ahead, jobs were ended early for the calendar. If one of two in reach jumped back, they left late.

**The cause.** The time to leave was that of most clocks, though the log knows what a clock would show if it had not jumped since all last agreed.

**The fix.** A clock that still shows that time prevails. Without one, most clocks do, as before.

**Its cost.** If all clocks were slow, jobs leave late until the last is set right. That looks just like two that jump, and leaving late ends no job.

**What stays.** Clocks that were wrong from the start cannot be told from right ones. Jobs also leave late while the log's own date lags.

**The tests.** `test_no_job_leaves_early_though_most_clocks_jump_ahead` and the three after it, in `tests/scheduler/test_calendar_clocks.py`. The first test there moved time on by two clocks, and now needs all three.
