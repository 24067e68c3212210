# The user's umask reached neither a script nor its tasks

**How it showed.** With `umask 077`, a job's output and results were readable by all.

**The cause.** Nothing carried the umask, so the agent's was in force.

**The fix.** `sbatch` and `srun` pass it in `SLURM_UMASK`. It is applied before the output files are opened, and only
after the site's launcher if there is one. No format changed.

**The test.** `tests/slurm/test_as_slurm.py::test_the_umask_goes_from_sbatch_to_the_script_and_from_srun_to_its_tasks`.
Behind a launcher: `tests/agent/executor/test_launching.py::test_a_umask_acts_only_after_the_launcher`.
