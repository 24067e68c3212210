# Two runs of a guest got one name, and the second was locked out

**How it showed.** The guest's job had been submitted by a requeued job, and was then requeued itself. An independent test of guests under a real Slurm found it.

**The cause.** Slurm sets SLURM_RESTART_COUNT only if it is not 0, so the first run inherited its submitter's.

**The fix.** Each node asks `squeue` for the count, and takes it only while the job is RUNNING. That also mends `srun --jobid`. The variable counts only where there is no `squeue`.

**The cost.** One `squeue` for each node, as it joins.

**The finder's script had to change.** It took a `hocket release` that worked for a sign that the second run served, and then allowed 15 s. A guest's replicas now leave last, so the first run answered, and Slurm's requeue alone took 10 s of those. The script now first waits until the job is no longer COMPLETING, with the same limits. It still fails on 0.5. Fencing the first run's servers at once was tried, to save 7 s, and undone: a fence needs a server that the replicas have found silent.

**The test.** `test_a_run_is_named_by_slurms_own_count` in `tests/guest/test_landlord.py`.
