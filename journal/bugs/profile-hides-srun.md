# After `source /etc/profile` there was no `srun`

**How it showed.** Nothing trained, and the job succeeded. A comparison with Slurm 22.05 found it.

**The cause.** The commands were only on the `PATH` that the script began with.

**The fix.** The prelude puts them back after each sourced file, by a trap on RETURN, and runs them when bash finds no such command.
Functions were rejected, since `exec srun` and `timeout 1h srun` pass them by, and `srun &` would get a subshell. Other shells have no such
hook, so [their scripts fail](script-without-srun-succeeds.md).

**The test.** `test_a_script_that_sets_its_path_anew_still_has_srun` in `tests/slurm/test_running_scripts.py`.
