# One wrong clock let jobs into a maintenance

**How it showed.** A leader that lagged took a maintenance as still to come, and one that was ahead as over. It was among the known issues.

**The cause.** The leader alone dated the log. The other clocks could only put off a job's leaving.

**The fix.** A leader that most replicas contradict by over 5 s dates its entries by their clocks. A plain median would set the date
back whenever a paused replica reads old greetings, so each clock counts at the most that it has shown in 10 s.

**What was left.** With one of three replicas down, nothing showed which of the other two was right. That has [its own page](one-of-two-clocks-decides.md).

**What it cost.** If most clocks are wrong in one direction, a leader whose own is right now follows them.

**The test.** `test_a_leader_whose_clock_is_wrong_places_no_job_into_a_maintenance` and the next two, in `tests/scheduler/test_calendar_clocks.py`.
