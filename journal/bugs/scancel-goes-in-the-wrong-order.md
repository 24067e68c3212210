# `scancel` started jobs that it was to cancel, or ended itself first

**How it showed.** Of 400 waiting jobs named by number, some followers ran. Inside a job, `scancel -n sweep` left the older jobs running. An
independent test of the clients found it.

**The cause.** Named jobs went in the order given, and nothing put the caller last.

**The fix.** Named jobs are ordered as filtered ones were, at the cost of a look at each. The caller's own job goes last, in `hocket cancel`
too.

`hocket cancel` with several numbers also takes followers first.

**The test.** `test_named_jobs_are_cancelled_followers_first_and_the_caller_last` in `tests/slurm/test_changes.py`.
