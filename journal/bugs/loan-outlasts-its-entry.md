# A job was ended for an entry that had been removed

**How it showed.** It started two days before a maintenance, which was then removed. Twenty days later a new reservation ended it
at once, unnamed. An independent test of the running system found it.

**The cause.** Its loan was only a date.

**The fix.** Each change of the calendar moves a loan to the first entry that is then in the job's way, or ends it. Keeping the
entry's name would not do, since names are used again.

**The test.** `test_a_loan_goes_with_its_entry` in `tests/scheduler/core/test_calendar_loans.py`.
