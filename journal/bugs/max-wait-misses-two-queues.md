# `--max-wait` did not hold for CPU jobs, or in a reservation

**How it showed.** A heavier user's job was passed over for as long as others had any. An independent test of the running system found it.

**The cause.** Only the common queue of trainings noted since when a job had been its user's next.

**The fix.** All three do. Under fair share that costs one more command in the log for each CPU job that waits as its user's next.

**The test.** `test_fair_share_passes_a_job_over_only_for_the_maximum_wait` in `tests/scheduler/queueing/test_starving_jobs.py`.
