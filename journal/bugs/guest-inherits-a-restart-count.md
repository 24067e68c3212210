# Two runs of a guest got one name, and the second was locked out

**How it showed.** The guest's job had been submitted by a requeued job, and was then requeued itself. An independent test of guests under a real Slurm found it.

**The cause.** Slurm sets SLURM_RESTART_COUNT only if it is not 0, so the first run inherited its submitter's.

**The fix.** Each node asks `squeue` for the count, and takes it only while the job is RUNNING. That also mends `srun --jobid`. The variable counts only where there is no `squeue`.

**The cost.** One `squeue` for each node, as it joins.

**The test.** `test_a_run_is_named_by_slurms_own_count` in `tests/guest/test_landlord.py`.
