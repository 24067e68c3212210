# A job that had once declined was not asked to save for a maintenance

**How it showed.** It declined a stop while it loaded, and a minute later ran into a maintenance unsaved. An independent test of
the running system found it.

**The cause.** The calendar observed the planner's pause of 30 minutes or more.

**The fix.** Until the entry begins it has its own pause, of 10 s at first and doubling. A fixed short one would fill the job's
history with declines.

**The test.** `test_a_job_that_has_declined_is_asked_a_few_more_times_until_the_entry_begins` in
`tests/scheduler/core/test_calendar_loans.py`.
