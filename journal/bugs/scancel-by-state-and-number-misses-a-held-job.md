# After a restore, `scancel -t R ID` passes over a running job (open)

**How it showed.** It was found by reading [the fix for `scancel -t R`](cancelling-running-jobs-misses-held-ones.md), and a test confirmed it. The command chooses no job, so one that began after the backup runs on.

**The cause.** Only the lists count a held job that an agent runs as running. For a single job, `_with_ids` in `slurm/selection.py` reads its status, which says that it is held.

**No fix was tried.** A held job could be looked up in the list too.

**The test.** `test_so_does_scancel_if_it_is_also_given_the_job_s_number` in `tests/scheduler/core/test_forgotten_gangs.py`.
