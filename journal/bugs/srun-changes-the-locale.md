# Under `LANG=C`, `srun`'s tasks ran in UTF-8

**How it showed.** `wc -m` counted 4 in a task, and 5 in its script. An independent tester of the clients found it.

**The cause.** Python sets `LC_CTYPE` for itself in that locale, and `srun` and `sbatch` passed it on.

**The fix.** They pass on the one that they were started with.

**The test.** `test_a_task_has_its_script_s_locale_and_no_variable_is_lost_in_silence` in `tests/slurm/test_as_slurm.py`.
