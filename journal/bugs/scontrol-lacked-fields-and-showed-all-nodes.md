# `scontrol` lacked fields, and showed an empty reservation with all nodes

**Found by** independent tests of the clients and of the core. SkyPilot cancels a job that has no `CPUs/Task`.

**Cause.** The fields were left out. An entry's list of servers is empty both for all and for none.

**Fix.** They are shown. `has_whole_pools` also asks whether the entry has any server.

**Two tries that were undone.** Showing `Requeue=0` for a script without `--requeue` differs from the real Slurm, which five comparisons caught. Having `srun --output` exit with 1 on a full disk fails the job, where the manual promises that only the file is lost. That loss belongs in the job's status. Both bugs are still open.

**Test.** `tests/slurm/test_true_fields.py`.
