# A job that ended while the scheduler was away was dated by its return

**How it showed.** `sleep 4` with a limit of 10 s had succeeded after 28, and `jobs --since` listed it for a time when it was over. An independent test of the operator's tools found it.

**The cause.** An end was dated by the entry that heard of it, unless [a restore](a-restore-dates-an-end-late.md) came between.

**The fix.** A task had ended by the date when its start was heard, plus its age. The job's end is the latest of those, but never before the time that it is charged for is over.

**What that broke.** After the leader's clock had stepped forward, every job that was running ended by the old clock. An independent test of the fix found it.
Ages now date only the ends that are reported just after an outage. One of those can still be dated by a clock that stepped while it ran.

**What stays.** If only its agent was away, a job holds its slots and pays until that is back, and is dated so. So is one whose start was not heard before the outage either,
one that ends in a gap of under 10 s, and an array's own record.

**The test.** `test_an_end_in_an_outage_has_its_own_date` and the two after it, in `tests/scheduler/core/test_tenants_outages_and_restores.py`.
