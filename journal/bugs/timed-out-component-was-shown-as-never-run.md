# A component that had run out of time was shown as never run

An independent test of the fixes found it. `sacct` had no start, nodes or GPUs for a later component, though it was charged.

**The cause.** A job counts as having ended while it waited, unless its end has the date of its attempt's. The set worked that date out a second time, and got another if the tasks had not all left at once.

**The fix.** It takes the recorded date.

**The test.** `test_it_is_then_shown_with_its_run_and_not_as_having_waited` in `tests/scheduler/core/test_ends_of_sets.py`.

While it waited for its script, `squeue` gave it the reason `JobArrayTaskLimit`. That is now `TimeLimit`.
`scancel --signal` of its job now passes it over, as it does an array's waiting elements.
