# Inside a job, Slurm's commands took another job for their own

**How it showed.** In a batch script, `salloc --gres=gpu:4 srun train` trained in the outer job, on no GPU, and succeeded. An independent test of the clients found it.
And after `SLURM_JOB_ID=$(sbatch ...)`, that number named the caller's own job.

**The cause.** `salloc` passed on the outer job's variables, and whatever equalled `SLURM_JOB_ID` stood for `HOCKET_JOB`.

**The fix.** `salloc` runs its command as outside any job. A job's own number is computed from `HOCKET_JOB`, and its `srun` refuses any other but its array's.

**The test.** `tests/slurm/lines/starts.txt`, and `test_srun_does_not_take_another_job_s_number_for_its_own` in `tests/slurm/test_running_scripts.py`.
