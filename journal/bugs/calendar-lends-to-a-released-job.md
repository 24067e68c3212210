# The calendar reran jobs that may have no free restart

**How it showed.** A job that was released after a restore, and a script with `--no-requeue`, were let in before a maintenance,
ended for it and run again. An independent test of the running system found it.

**The cause.** The calendar asked only whether the job had restarts.

**The fix.** It also asks `Job.may_run_again`, as faults and trainings do. Such a job waits for the entry to end.

**The test.** `test_no_loan_goes_to_a_script_that_may_not_be_requeued`, and the next, in
`tests/scheduler/core/test_calendar_loans.py`.
