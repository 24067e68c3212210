# A stop that did not save gave back all of its attempt's time

**How it showed.** A job that exited with 1 after each save could be requeued just before its time limit, again and again, and so
never reached it. We found it, while mending [the same for unconfirmed stops](unconfirmed-stop-renews-the-limit.md).

**The cause.** Only attempts that ended with a checkpoint were charged, though the page on stops says that a limit runs on across
stops.

**The fix.** Every stop that puts a job back in its place is charged, with the same allowance for loading. That costs a job whose
save fails, or whose server is lost during a stop, the time in which it could have done that work again. It changes what an entry
does, so the state has format 4.

**The test.** `test_so_does_one_that_did_not_save` in `tests/scheduler/core/test_stops.py`.
