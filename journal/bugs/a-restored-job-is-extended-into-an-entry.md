# A restored job could be extended into a maintenance

An independent test of the core found it. Its limit had been changed since the backup.

Such a limit counts as endless, and so did the new one, so the job seemed to stay no longer. The new limit is now judged by itself.

`tests/scheduler/core/test_calendar_terms.py`: `test_a_job_whose_limit_a_restore_forgot_is_not_extended_into_it`.
