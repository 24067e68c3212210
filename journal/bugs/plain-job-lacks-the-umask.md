# A plain job had its agent's umask

**How it showed.** After `umask 027; hocket submit`, anybody could read the job's files. It was a lead from an independent test of the clients.

**The cause.** Only Slurm's commands sent theirs.

**The fix.** It goes with the submitter's environment, as `HOCKET_UMASK`. The first try used `SLURM_UMASK`, but a program may take any such variable for a sign of Slurm.

**The test.** `test_a_job_gets_its_submitter_s_umask` in `tests/cli/test_nothing_ignored.py`.
