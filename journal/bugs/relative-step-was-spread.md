# `srun --relative` ran on another node if its own had a step

**How it showed.** A client that was started with `-r0 --overlap` missed its server on that node. An independent test of this round's fixes found it. No release had it.

**The cause.** The option only left out the earlier nodes, and relied on the first of the rest being taken. [Spreading steps](steps-crowd-the-first-node.md) took the least busy.

**The fix.** A step with `--relative` or a list of hosts is not spread, as under Slurm.

**The test.** `test_but_not_a_step_that_says_where_to_run` in `tests/slurm/test_cpu_jobs.py`.
