# A variable that is not UTF-8 was unset in silence

**How it showed.** A path in Latin-1 was empty in `srun`'s tasks. An independent tester of the clients found it.

**The cause.** A job's variables are text, and others were left out.

**The fix.** `srun` refuses such a variable by name, and so does `sbatch` if `--export` lists it. Otherwise `sbatch` names it and
leaves it out, or one odd variable of a login would stop every submission.

**The test.** `test_a_task_has_its_script_s_locale_and_no_variable_is_lost_in_silence` in `tests/slurm/test_as_slurm.py`.
