# `srun task.sh` did not look in the working folder

**How it showed.** Each task failed with "cannot run 'task.sh'", where Slurm runs it.

**The cause.** A bare name was looked for only on the `PATH`.

**The fix.** `srun` then looks in the step's working folder. It cost nothing.

**The test.** `tests/slurm/test_as_slurm.py::test_a_program_is_looked_for_in_the_working_folder_last`.
