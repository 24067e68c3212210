# On a login node, `srun` ignored SIGTERM

**How it showed.** `kill` and `timeout` did nothing. An independent test of the clients found it.

**The cause.** The `srun` in the job got the signal from its shim, and took it for the job's own warning, which it does not pass on.

**The fix.** The shim queues a client's signal to a deputy, which tells it from a warning by its code. See [the
design](../srun-has-a-deputy.md).

**The test.** `test_sigterm_reaches_the_tasks` in `tests/slurm/test_srun_anywhere.py`.
