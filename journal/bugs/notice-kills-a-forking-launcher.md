# `--signal` killed a site's launcher, and the job did not save

**How it showed.** With `--launcher "unshare --mount --fork"`, a script's notice never reached its trainer or its trap. The job
failed before its limit, unsaved. An independent tester of the clients found it.

**The cause.** The notice went to the shim's own child, which is the launcher if that forks. A USR1 or USR2 that `srun` passed on
went to its whole group.

**The fix.** Both pass by any process that still has the launcher's command line.

**The test.** `tests/slurm/test_forking_launcher.py`.
