# After a requeue, srun emptied its file

**How it showed.** `srun --output FILE` erased what the earlier attempt had written there, which is in no log. An independent
tester of the clients found it.

**The cause.** It truncated in every attempt. Slurm does too, but Hocket promises that only the first attempt empties a file.

**The fix.** A later attempt appends. The cost is that a script which reads such a file back as scratch finds more in it, and
must give `srun` `--open-mode=truncate`.

**The test.** `test_only_the_first_attempt_empties_a_file_of_srun` in `tests/slurm/test_srun_streams.py`.
