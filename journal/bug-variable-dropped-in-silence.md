# A variable that is not UTF-8 was unset in silence

**How it showed.** A path in Latin-1 was empty in `srun`'s tasks. An independent tester of the clients found it.

**The cause.** A job's variables are text, and others were left out.

**The fix.** `srun` and `sbatch` now name each one that they leave out. It is still not passed on. To refuse the whole command
would let one odd variable of a login stop every submission.

**The test.** `test_a_task_has_its_script_s_locale_and_no_variable_is_lost_in_silence` in `tests/slurm/test_as_slurm.py`.
