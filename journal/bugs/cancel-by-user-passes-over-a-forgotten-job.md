# `cancel --user` passed over jobs that a restore forgot

**How it showed.** The command succeeded, and the job ran on. So did `scancel --me`. An independent test of the running system noted it.

**The cause.** Filters choose from the list of jobs, and only the agents know a forgotten one.

**The fix.** A list has such jobs if its query says `forgotten`, as those of both commands do. Other lists leave them out, since they have no status to ask for.
No agent keeps a job's name, so `--name` matches none.

**The test.** `test_cancelling_all_of_its_user_s_jobs_reaches_it` in `tests/scheduler/core/test_forgotten_gangs.py`.
