# Submitters' environments stay in the store and in backups (open)

**How it shows.** Whoever can read a backup can read the tokens of every job that was unfinished then. The store has them until its log
is compacted, and the history keeps commands, scripts and `--env` values for a year. It is known from the manual's page on security.

**The cause.** A job's environment is part of the state, which only file permissions guard.

**No fix was built.** A restored job needs its environment, and an encrypted backup would be lost with its key.

**The test.** `test_a_backup_alone_gives_away_no_token_of_a_job_s_environment` in `tests/scheduler/test_backup.py` covers only backups.
