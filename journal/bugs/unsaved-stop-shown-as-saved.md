# A stop that saved nothing was shown as saved

A stoppable job named no checkpoint, and its handler exited with 0 and wrote nothing, as Lightning's own does
(`stock_lightning_called_saved` shows it with Lightning). The stop was `saved`. The job began again at step 0, the planner
went on stopping it, and with `--requeue-at-limit` it went round for ever.

The scheduler asked for a changed checkpoint only if the job had named one, and otherwise took the exit code for evidence.

The table in `scheduler/core/attempts/checkpoints.py` now gives such a stop the outcome `unconfirmed`, which spares the recipe. The planner stops only jobs that name a checkpoint. `hocket submit` says so, and `--requeue-at-limit` without
`--checkpoint` is refused ([jobs from before that](upgrade-fails-a-renewed-job.md) are still renewed). The cost: jobs that do save but name no path are no longer moved by the planner, and the state and the
API have one more outcome.

Tests: `test_without_a_checkpoint_that_lasts_no_stop_is_saved_or_planned` in `tests/scheduler/core/test_stops.py`, and
`test_a_job_that_cannot_show_a_save_is_told_so_or_refused` in `tests/end_to_end/test_stops.py`.
