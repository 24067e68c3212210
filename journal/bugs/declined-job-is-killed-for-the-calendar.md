# A job that declined its stop was killed for the calendar

**Found by** an independent test of the scheduler's core.

**How it showed.** A stoppable job with restarts and no limit was let in before a maintenance. It declined the stop, and was then killed unsaved.

**Cause.** Every job that was placed ahead of an entry got `leaves_by_s`, whichever rule had let it in. With restarts and no limit, it then counted as on loan.

**Fix.** A job that is let in because it can save gets no such date (`validator.needs_a_loan`).

**Test.** `tests/scheduler/core/test_calendar_loans.py`.

**Cost.** Such a job now runs into the entry, and `hocket calendar` names it. An attempt that 0.3 placed [needed another fix](loan-survives-the-upgrade.md).
