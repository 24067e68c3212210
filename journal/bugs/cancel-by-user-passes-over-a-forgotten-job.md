# `cancel --user` passes over jobs that a restore forgot (open)

**How it shows.** The command succeeds, and the job runs on. An independent test of the running system noted it.

**The cause.** Filters choose from the list of jobs, and only the agents know a forgotten one.

**No fix was tried.** `hocket servers` names such jobs, and they [can be cancelled by number](forgotten-job-cannot-be-cancelled.md).

**The test.** `test_cancelling_all_of_its_user_s_jobs_reaches_it` in `tests/scheduler/core/test_forgotten_gangs.py`.
