# A script that found no `srun` succeeded

**How it showed.** `sbatch --wrap 'PATH=/usr/bin; srun train; echo done'` trained nothing and succeeded. A comparison with Slurm 22.05 found it.

**The cause.** Only bash reads [the prelude](profile-hides-srun.md) that keeps the commands.

**The fix.** The shim looks in the output for the complaint, and turns an exit with 0 into a failure, as for a refused step. It ends nothing.
A complaint counts if it has the path of this task's script, which is unique. Any other may be from an old log, so it counts only if the script has `srun` as a command and no step has begun.
At first any word `srun` would do, and an independent test had a job fail for `grep srun old.log`.
A script that tries `srun` aloud and goes on without it fails too: under Slurm it would have had its tasks.
A server's installation now also puts the commands in `/usr/local/bin`.

Such a script still has no `srun` elsewhere, and succeeds if it sends the complaint away. These ways to give it one were weighed, and not built:

| way | what is wrong with it |
| --- | --- |
| an alias | `$(command -v srun)` then names no program, and `srun() { ... }` is a syntax error. |
| a function | `srun &` gets a subshell, so `kill $!` misses the step. |
| an overlay on `/usr/bin` | It needs root, hides what is mounted below, and is undefined once a package is upgraded. |

**The test.** `test_a_script_that_found_no_srun_has_failed` in `tests/slurm/test_running_scripts.py`.
