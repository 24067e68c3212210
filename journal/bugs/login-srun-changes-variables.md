# On a login node, `srun`'s tasks did not get its variables

**How it showed.** `RANK=64` arrived as 0, and functions and dotted names vanished. Under `salloc` unset variables came back, and input
variables and the umask were ignored. An independent test of the clients found it.

**The cause.** They passed through `/bin/sh`, and were laid over the job's. Torchrun's were then laid over both.

**The fix.** The deputy takes the caller's environment as data, in place of its own. Torchrun's variables fill only the gaps. See [the
design](../srun-has-a-deputy.md).

**The test.** `test_a_task_has_its_caller_s_variables_umask_and_limits` in `tests/slurm/test_srun_anywhere.py`.
