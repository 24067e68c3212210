# A shell whose submission was unknown gave no key

**How it showed.** `hocket shell` exited with 75 and no way to find its job. An independent tester of the clients found it.

**The cause.** It did not print the key that the error carried.

**The fix.** It gives the advice that `sbatch` does.

**The test.** `test_a_shell_whose_submission_is_unknown_gives_its_key` in `tests/slurm/test_submitting.py`.
