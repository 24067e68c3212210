# `squeue -j` never failed for a finished job

**How it showed.** `while squeue -j $JOB; do sleep 60; done` would go on for a year. An independent test of the clients read that in the code.

**The cause.** It failed only once the history had dropped the job.

**The fix.** It fails 300 s after the job's end, which is the `MinJobAge` that `scontrol` shows.

**The test.** `test_squeue_fails_for_one_job_that_ended_long_ago` in `tests/slurm/test_listings.py`.
