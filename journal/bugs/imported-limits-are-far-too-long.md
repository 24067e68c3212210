# A log's limits in milliseconds were read as seconds, in silence

**How it showed.** With no unit in a CSV log's header, limits came out a thousand times too long. A check of the fix for limits in minutes found it.

**The cause.** Only limits that jobs overran were noticed.

**The fix.** The import's summary says so if no job ran for 2% of its limit. It is no refusal, since a site's usual limit may be a year.

**The test.** `test_limits_that_no_job_comes_near_are_pointed_out` in `tests/sim/test_import.py`.
