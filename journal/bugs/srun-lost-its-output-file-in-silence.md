# `srun --output` lost its output, and nothing showed it

An independent test of the clients found it. On a full disk `srun` complained on its standard error, which was often on the same disk. The job succeeded, with no `Lost output`.

**Tried.** An exit with 1 fails a training under `set -e` for the sake of its log, which the job's own file never does.

**The fix.** At its first failed write or sync, `srun` tells the script's shim, and the status shows `Lost output`. The news rides on a request that a shim of 0.5 answers and passes over.

**The test.** `test_the_status_says_if_a_file_of_srun_lost_output` in `tests/slurm/test_outcomes.py`.
