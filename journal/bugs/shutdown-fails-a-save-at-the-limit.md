# A shutdown during the save at a time limit failed the job

**How it showed.** An independent check shut a server down while a job with `--requeue-at-limit` was saving at its
limit. The stop was shown as `killed`, the job failed for good, and its recipe was marked as unable to save. It was so
at 4c3e1ae too.

**The cause.** A shutdown cuts a save down to the grace period, and the shim's record ranked the limit above the
shutdown. The scheduler, which had not yet heard of the limit, also took any lost task for a plain failure.

**The fix.** A save that did not end well in a shutdown is reported as lost. A task that was told to save with no stop
under way shows that the limit was reached, even if it is lost. So the stop is `lost`, and the job runs again.

**The test.** `test_a_shutdown_that_cuts_a_save_at_the_limit_short_is_reported` in `tests/agent/shim/test_outcome.py`,
and `test_a_save_at_the_limit_that_a_shutdown_cuts_short_is_lost_and_not_failed` in
`tests/scheduler/core/test_verdicts.py`.
