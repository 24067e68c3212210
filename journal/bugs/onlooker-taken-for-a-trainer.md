# An onlooker's `srun` was taken for the trainer

**How it showed.** With `srun --jobid --overlap top` beside it, a job that could not save was stopped all the same. An independent test of the clients found it.

**The cause.** That runs an `srun` inside the job, with the job's key, so its tasks counted as the job's work.

**The fix.** The shim marks what comes from outside with a variable, and steps that such a process starts are a visitor's too. An interactive job is left out, since all its work comes from outside.

**The test.** `test_an_srun_from_outside_starts_no_trainer` in `tests/end_to_end/test_ending_steps.py`.
