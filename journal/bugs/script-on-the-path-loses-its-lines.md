# A batch script on the PATH lost its #SBATCH lines

**How it showed.** `hocket submit myjob` and `hocket submit timeout 1h ./job.sh` ran one plain job in place of an array, and succeeded. An independent test of the clients found it.

**The cause.** The guard looked only in the folder, and did not know `timeout`.

**The fix.** Both are refused, with the path to submit.

**The test.** `test_nor_does_a_script_that_is_found_on_the_path` in `tests/slurm/test_submitting.py`.
