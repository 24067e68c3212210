# `hocket wait --name` hid a failure

**How it showed.** It exited with 0 though a job of that name had failed just before the wait began.

**The cause.** Filters chose among unfinished jobs only, as for `cancel`.

**The fix.** `wait` counts every remembered job that matches, and fails if there is none. No rule about times could
tell this sweep from an earlier one, so the cost is that an old failure under the same name counts too. `--state
active` asks for the old meaning. Finished jobs are read first: a review found that one which was forgotten
while a newer one ran made the wait fail (`test_a_job_that_is_forgotten_during_a_wait_still_counts`).

**The test.** `test_waiting_by_name_counts_a_job_that_had_already_failed` and the one after it, in
`tests/cli/test_filters.py`.
