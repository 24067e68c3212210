# On a login node, `srun --chdir=..` ran two folders up

**How it showed.** It deleted another project's results. `salloc --chdir` did nothing. An independent test of the clients found it.

**The cause.** The job began in that folder, and the `srun` in it applied the option again.

**The fix.** The path is made absolute once, and the deputy works in its caller's folder. `salloc` runs its command in the folder. See [the
design](../srun-has-a-deputy.md).

**The test.** `test_a_relative_folder_is_entered_once` in `tests/slurm/test_srun_anywhere.py`.
