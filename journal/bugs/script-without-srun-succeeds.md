# A script that found no `srun` succeeded

**How it showed.** `sbatch --wrap 'PATH=/usr/bin; srun train; echo done'` trained nothing and succeeded. A comparison with Slurm 22.05 found it.

**The cause.** Only bash reads [the prelude](profile-hides-srun.md) that keeps the commands.

**The fix.** The shim looks in the output for the complaint, and turns an exit with 0 into a failure, as for a refused step. It ends nothing.
A complaint counts only if it has the path of this task's script, which is unique.
The first try also counted those of `timeout`, tcsh and inner scripts, if the script named `srun` and no step had begun. Independent tests had it fail
jobs that printed an old log, even once `srun` had to stand as a command. That was undone.
A script that tries `srun` aloud and goes on without it fails too: under Slurm it would have had its tasks.
A server's installation now also puts the commands in `/usr/local/bin`.

`timeout srun` and an inner `sh` were mended by giving them the command. The shim lays the job's commands beneath `/usr/bin`, in the job's own mount
namespace, and mounts again what that would hide. The folder is then read-only, and may not show a package that is upgraded meanwhile. So this is done only for a
script whose text names `srun` and sets its `PATH` anew, and only where `/usr/bin` has no `srun`. A wrong guess costs no more than that.

It needs root, and misses a `PATH` that is set in another file. Such a script still succeeds if it sends the complaint away. These ways were weighed, and not built:

| way | what is wrong with it |
| --- | --- |
| an alias | `$(command -v srun)` then names no program, and `srun() { ... }` is a syntax error. |
| a function | `srun &` gets a subshell, so `kill $!` misses the step. |
| a trap on `DEBUG` that mends the `PATH` | It is bash's alone, and would run before every command. |

**The test.** `test_a_script_that_found_no_srun_has_failed` and `test_any_program_finds_srun_on_a_new_path_that_has_usr_bin` in `tests/slurm/test_running_scripts.py`.
