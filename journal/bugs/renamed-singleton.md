# A renamed singleton ran beside its namesake

**How it showed.** Its name was corrected while it was held, and it started beside the running job of that name. An independent
test of the running system found it.

**The cause.** Namesakes are found once, at the submission.

**The fix.** A renaming is refused if it would change what a singleton waits for. Finding them again would have to take queued
jobs and half-started arrays back. The check reads all of the user's jobs, so renamings are now paced.

**The test.** `tests/scheduler/core/test_singletons.py`.
