# `srun` took the outer Slurm's job for one of ours

An independent test of the fixes had it as a lead. In the batch script that runs a guest, Hocket's `srun` read Slurm's `SLURM_JOB_ID`, and would have run in whichever job of Hocket's had that number.

**The fix.** It refuses that variable if `SLURM_CLUSTER_NAME` names another cluster.

**The test.** `test_the_number_of_another_slurms_job_is_not_taken_for_ours` in `tests/slurm/test_srun_anywhere.py`.
