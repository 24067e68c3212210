# After a restore, a limit equal to the backup's was not sent

**How it showed.** The job kept the limit that the restore had forgotten, though the change was confirmed. A review of the code
found it.

**The cause.** A change that left the spec as it was did nothing.

**The fix.** For a restored job it makes a new version.

**The test.** `test_a_restored_job_is_sent_even_the_limit_that_the_backup_has` in `tests/scheduler/core/test_extensions.py`.
