# A script that was stopped before its srun succeeded untrained

A stoppable script was copying its data when a stop came. Its `srun` was refused, it went on to its last `echo`, and it
was shown as succeeded with no training done.

A stop closes a task to new steps, but lets a script with no handler run on. Nothing recorded the refusal, so the script
seemed to have finished before the signal.

The first shim now records a refusal on any server, and keeps `srun` waiting until the script has been signalled. The
stop is shown as `unstarted`, and the job runs again. The script's work since its last checkpoint is done again. With
`--requeue-at-limit`, a job whose limit comes like this twice in a row fails, so that it cannot go round for ever. An
exit has a new field, `cut_short`.

`tests/slurm/test_outcomes.py`: `test_a_script_that_is_stopped_before_its_srun_goes_no_further_and_runs_again`.

A review found that a refused step also hid a sound save, as when a script's trap calls `srun`, so that two time limits
failed the job. A refusal now counts only if the checkpoint did not change. The test is
`test_a_step_that_is_refused_beside_a_sound_save_does_not_spoil_it`, in `tests/scheduler/core/test_verdicts.py`.

**Since then.** Such a stop is declined, and ee0158ea replaced that test by `test_a_script_that_is_still_staging_declines_a_stop_and_goes_on` in `tests/slurm/test_outcomes.py`.
