# A script that found no `srun` succeeded

**How it showed.** `sbatch --wrap 'PATH=/usr/bin; srun train; echo done'` trained nothing and succeeded. A comparison with Slurm 22.05 found it.

**The cause.** Only bash reads [the prelude](profile-hides-srun.md) that keeps the commands.

**The fix.** The shim looks in the output for the complaint, and turns an exit with 0 into a failure, as for a refused step. It ends nothing.
A complaint counts only if it has the path of this task's script, which is unique.
The first try also counted those of `timeout`, tcsh and inner scripts, if the script named `srun` and no step had begun. Independent tests had it fail
jobs that printed an old log, even once `srun` had to stand as a command. That was undone, so such scripts still succeed.
A script that tries `srun` aloud and goes on without it fails too: under Slurm it would have had its tasks.
A server's installation now also puts the commands in `/usr/local/bin`.

Such a script still has no `srun` elsewhere, and succeeds if it sends the complaint away. These ways to give it one were weighed, and not built:

| way | what is wrong with it |
| --- | --- |
| an alias | `$(command -v srun)` then names no program, and `srun() { ... }` is a syntax error. |
| a function | `srun &` gets a subshell, so `kill $!` misses the step. |
| an overlay on `/usr/bin` | It needs root, hides what is mounted below, and is undefined once a package is upgraded. |

**The test.** `test_a_script_that_found_no_srun_has_failed` in `tests/slurm/test_running_scripts.py`.
