# Hocket's `sbatch` hid a script's own wrapper

**How it showed.** After `PATH=~/bin:/usr/bin` and any `source`, `sbatch` was not that of `~/bin`. An independent test of the fixes found it.

**The cause.** [The prelude](profile-hides-srun.md) put the job's commands back at the front of the `PATH`.

**The fix.** They go just before its first folder in `/usr`, where Slurm's would be. At its end, a real Slurm's would hide them.

**The test.** `test_a_script_s_own_wrapper_stays_first_on_its_new_path` in `tests/slurm/test_running_scripts.py`.
