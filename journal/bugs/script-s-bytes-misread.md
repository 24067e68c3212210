# A script's bytes were misread

**How it showed.** After a byte-order mark all `#SBATCH` lines were ignored, and Latin-1 letters became U+FFFD. An
independent tester of the clients found it.

**The cause.** The marked line passed for a command, and the file was decoded with replacement.

**The fix.** Both are refused by name. So a script with Latin-1 only in a comment, which ran before, must be converted.

**The test.** `test_a_script_that_would_be_misread_is_refused` in `tests/slurm/test_submitting.py`.
