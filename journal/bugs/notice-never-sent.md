# A script's `--signal` was never sent if its limit was short

A script had `--time=5 --signal=USR1@600`. It got no signal, and was ended at its limit without having saved.

The shim dropped a notice that was due before the job's start. Slurm sends it at its first look at the job.

It is now sent 30 s after the start, or halfway to the limit if that is sooner, so that the job has set its handler.

Test: `test_a_notice_that_is_due_before_the_start_still_comes` in `tests/slurm/test_scripts.py`.
