# A script that tidied /dev/shm lost `srun`

**How it showed.** After `rm -rf /dev/shm/*` no step could start. An independent test of the clients found it.

**The cause.** The job owned its key, its sockets, its gate's file and its list of servers, so the sticky bit did not guard them.

**The fix.** In a private /dev/shm they stay root's, and the job uses them by its group.

**The cost.** That `rm` now complains of those files, as it does of other users' under Slurm. With `--no-private-shm` or `--single-user` a job can still delete them, and a job can delete its tap's folder.

**The test.** `test_a_job_that_tidies_its_shared_memory_keeps_hockets_files` in `tests/agent/executor/test_accounts.py`.
