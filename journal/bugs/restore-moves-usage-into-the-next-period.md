# A restore moved usage into the next period

**Found by** an independent test of the operator's tools.

**How it showed.** A job ended before midnight on the last day of a month, and the store was restored after midnight. `hocket usage` then had all of it in the new month.

**The cause.** Usage was dated by the reading that followed its entry.

**The fix.** [Dated corrections](../a-charge-is-dated-by-the-work.md). Readings are no longer put off after an outage.

**Its cost.** Readings have a new field, and tickets grow by up to about 90 bytes.

**The test.** `tests/scheduler/history/test_corrections.py`, and `tests/end_to_end/test_the_runbooks_restore.py`.
