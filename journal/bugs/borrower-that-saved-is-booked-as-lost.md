# A borrower that saved at its eviction was booked as having lost everything

**How it showed.** It was not stoppable, saved through the library, and resumed at its last step. `hocket usage` had its whole attempt as lost. An independent test of users' commands found it.

**The cause.** Its shim knew of the save, but told of one only where a save was due.

**The fix.** The exit has `saved_anyway`, which counts unless a task was lost or had a fault. The time limit still begins anew: such a job has not promised to resume, and one that did not would be ended early. The manual now says so.

**The test.** `test_an_eviction_loses_nothing_that_the_library_saved_then` in `tests/scheduler/core/test_loans.py`, and its real trainer in `tests/end_to_end/test_loans.py`.
