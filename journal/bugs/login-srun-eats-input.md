# On a login node, `srun --input=none` read its input

**How it showed.** A `while read` loop ran only its first line. An independent test of the clients found it.

**The cause.** Only the `srun` in the job looked at the option, and its input was always a pipe.

**The fix.** The caller decides whether there is input, and tells the deputy. See [the design](../srun-has-a-deputy.md).

**The test.** `test_input_that_is_not_wanted_is_left_alone` in `tests/slurm/test_srun_anywhere.py`.
