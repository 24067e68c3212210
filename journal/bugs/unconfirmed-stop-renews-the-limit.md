# Every unconfirmed stop renewed the time limit

**How it showed.** A stoppable job with no `--checkpoint` and a limit of 30 s ran for 91 s, over five requeues. An independent
check of the promises found it.

**The cause.** Only a stop that was shown as saved was charged, and [such a job's](unsaved-stop-shown-as-saved.md) no longer
are.

**The fix.** An unconfirmed stop is charged like a saved one. So, since then, is [one that did not save](failed-save-escapes-the-limit.md).

**The test.** `test_a_stop_uses_up_the_time_that_the_job_ran` in `tests/scheduler/core/test_stops.py`.
