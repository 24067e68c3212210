# A job failed though `hocket requeue` had said that it would run again

**How it showed.** Its time limit came during the stop, and it did not save. It was among the known issues.

**The cause.** A job that fails to save at its limit is not renewed, whatever was asked.

**The fix.** With `--requeue-at-limit`, a stop that was asked for prevails. Without it the limit must hold, so the answer says
when that may come first.

**The test.** The last two tests of `tests/scheduler/core/test_declined_stops.py`.
