# The calendar trusted a time limit whose extension a restore had forgotten

**How it showed.** It named the job only once that had outlived its old limit. It was among the known issues.

**The cause.** Agents reported no limits.

**The fix.** They report its version. If that is newer than the backup's, the job may stay for any time, and is named.

**The test.** `test_a_job_whose_extension_a_restore_forgot_is_named_in_advance` in `tests/scheduler/core/test_calendar.py`.
