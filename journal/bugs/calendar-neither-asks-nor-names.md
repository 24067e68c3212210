# A job with a finished task was neither asked to leave nor named

**How it showed.** It ran into a maintenance, while `hocket why` said that it would be asked to save. An independent test of the
running system found it.

**The cause.** The stop, the listing and `why` each decided by themselves what would become of a job.

**The fix.** All ask `calendar.way_out`. Such a job is named, or ended if it is on loan. A stopping job is named if its grace is
too long or a server is silent.

**The test.** `test_a_job_with_a_finished_task_cannot_save_and_is_named`, and the next three, in
`tests/scheduler/core/test_calendar_loans.py`.
