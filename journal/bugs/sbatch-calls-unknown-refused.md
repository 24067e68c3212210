# `sbatch` called an unknown submission refused

**How it showed.** The answer to a submission was lost. `sbatch` exited with 1 and named no key, though the job ran. An
independent tester of the clients found it.

**The cause.** Slurm's commands turned every error into 1.

**The fix.** They exit as `hocket` does, so with 75 here, and `sbatch` names the key.

**The test.** `test_sbatch_does_not_call_an_unknown_submission_refused` in `tests/slurm/test_as_slurm.py`.
