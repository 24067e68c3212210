# `sacct` lacked every attempt before a stop or a restart

**How it showed.** A job ran for 20 s, was stopped, and ran for 5 s. `sacct --duplicates` had one row of 5 s, so a bill or an import had a fifth of the work, and called the rest a wait. An independent test of users' commands found it.

**The cause.** Only a job's last eight evictions had records.

**The fix.** Each attempt that ran, and after which the job went on, leaves a packed record of about 50 bytes (`state/runs.py`). The list of evictions is now derived from those. A job keeps 16 KiB of them. Beyond that the oldest are joined into one with all their work, so the sum stays right. Work that a restore forgot gets a record from the ticket's bookings, with no nodes.

**Its cost.** The records count towards the job's size. A job of one attempt has none. Lists decode them only if asked, or for a job that was evicted.

**What is left.** A row's time runs from its first task's start to its last task's end, as in Slurm, whereas the charge is by task. Attempts under 0.5 have no records, but for those eight evictions.

**The test.** `tests/slurm/test_rows_of_earlier_runs.py`.
