# After an upgrade, a job that declined was still ended for the calendar

**How it showed.** Release 0.3 had placed it, and gave a loan to every job that could run into an entry. An independent test of
the running system found it.

**The cause.** The first fix changed only new placements.

**The fix.** A job whose saves are trusted is asked, and never evicted, whatever its record says.

**The test.** `test_a_job_that_can_save_may_decline_though_an_earlier_release_gave_it_a_loan` in
`tests/scheduler/core/test_calendar_loans.py`.
