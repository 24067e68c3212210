# One job's exclusion kept everybody from an idle server of a reservation

**How it showed.** Another user's job waited beside it. An independent test of the running system found it.

**The cause.** Backfill there never asked which servers the first job could use.

**The fix.** A later job may start on those that it cannot.

**The test.** The two on exclusions in `tests/scheduler/queueing/test_starving_jobs.py`.
