# An adopted job was eligible after its end

**Found by** an independent test of the operator's tools.

**How it showed.** After a restore, `sacct` showed an element as eligible long after it had started, and its array began and ended at the restore.

**The cause.** A ticket did not say when its job had been queued. An array was dated by the entries that changed it.

**The fix.** The ticket has that date. An array takes its dates from its elements.

**Its cost.** Nine bytes in each ticket. An adopted job's totals of use and its count of earlier evictions still come back empty.

**The test.** `test_an_array_that_comes_back_has_the_dates_of_its_elements` in `tests/scheduler/core/test_queue_dates.py`.
