# A script that a job submitted inherited that job's rank

**How it showed.** A plain job ran `hocket submit train.sbatch`. Every task of the script got `RANK=0` and `WORLD_SIZE=1`, trained
a separate copy, and the job succeeded. An independent tester of the clients found it.

**The cause.** A script gets its submitter's variables. Only a shell named those that Hocket had given it, to be left out.

**The fix.** Every job that gets torchrun's variables names them, and so does `srun` for its two defaults. A job that an earlier
release started does not.

**The test.** `test_a_script_that_a_job_submits_gets_no_rank_from_it` in `tests/slurm/test_as_slurm.py`.
