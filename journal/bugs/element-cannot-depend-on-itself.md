# An element could not have a job wait for it

**How it showed.** In an array, `sbatch --dependency=afterok:$SLURM_JOB_ID` said that there is no such job, and the next
stage never ran.

**The cause.** That number is an alias, which was translated for `scontrol`, `scancel` and `sacct` only.

**The fix.** The jobs of `--dependency` go through the same function. It cost nothing.

**The test.** `tests/slurm/test_as_slurm.py::test_an_element_can_have_a_job_wait_for_it`.
