# After a restore, `cancel --state running` passed over running jobs

**How it showed.** The command succeeded, and a job that had begun after the backup ran on. So did `scancel -t R`. It was among the known issues.

**The cause.** A restore holds such a job, and both the list and the cancellation went by that state alone.

**The fix.** A held job or element that an agent runs counts as running, in a cancellation by state and in the lists that those commands ask for.
One whose servers have not reported yet is not known to run, and is left. So is [one that `scancel -t R` is given by number](scancel-by-state-and-number-misses-a-held-job.md).

**The test.** `test_cancelling_running_jobs_reaches_those_and_only_those_that_are_shown_as_held` in `tests/scheduler/core/test_forgotten_gangs.py`.
