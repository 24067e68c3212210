# A script that was let go after its srun was taken for a failed save

**How it showed.** A job with `--requeue-at-limit` reached its limit during a short `srun` with no handler, such as one that stages data.
If its script had a trap, or a slow next command, the stop was `failed` or `killed`, and the job failed for good. In the last release the
stop was `unstarted`, and the job ran again. After any other stop it ran again, but the planner stopped no more jobs of its recipe.
An independent tester of job steps found it, before any release had it.

**The cause.** A fix for [an srun that finishes unsignalled](srun-that-finishes-unsignalled.md) let the script go on, with nothing
chosen. Whatever had a handler next, even bash itself, was taken for the trainer, and judged. If nothing had, the save limit ran out.

**The fix.** That fix is undone, with its fields `StepEvents.unsignalled` and `News.unsignalled`. Its page says what else was tried.

**The cost.** The older bug is open again.

**The test.** `test_a_script_that_is_stopped_in_an_srun_with_no_handler_has_not_failed_to_save` in `tests/slurm/test_outcomes.py`.

**Since then.** ee0158ea removed that test. The case is in `test_a_script_whose_limit_comes_in_a_staging_srun_runs_again`, in the same file.
