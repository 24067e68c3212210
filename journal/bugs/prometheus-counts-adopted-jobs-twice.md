# Prometheus counted adopted jobs twice

**Found by** an independent test of the operator's tools.

**How it showed.** After a restore, a tenant's counter rose again by all that had run since the backup.

**The cause.** The counters took their base from the restored state, before the servers had reported.

**The fix.** The ledger sums, by tenant, the part of each correction that is dated before the restore. The counters leave that out.

**Its cost.** What ran while the scheduler was down for the restore is in no counter. `hocket usage` has it.

**The test.** `test_what_comes_back_after_a_restore_is_not_counted_again` in `tests/scheduler/history/test_corrections.py`.
