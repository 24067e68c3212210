# Slurm's commands did not start under env -i

**How it showed.** Inside a job, `env -i sbatch next.sbatch` ended with `env: invalid option`, and so a chain of jobs ended.
An independent tester of the fixes found it.

**The cause.** [An earlier fix](srun-under-another-python.md) named the commands' Python only in a variable. They could
not start either if `env` had no `-S`, or if the agent had Hocket only on its `PYTHONPATH`.

**The fix.** Without the variable a shell runs, and finds that Python by a link in the job's folder. An agent tries once
whether its Python starts that way, and otherwise links to the `hocket` program. That costs one short process.

**The test.** `test_the_commands_start_in_an_emptied_environment` and the next one in `tests/slurm/test_as_slurm.py`.
