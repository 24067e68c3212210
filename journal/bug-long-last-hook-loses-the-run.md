# A stop during a long `on_train_end` loses the training before it

**How it showed.** An independent tester stopped a Lightning job whose `on_train_end` outlasted its save limit. The stop was shown
as `killed`, and the next attempt trained all 12 steps again. Work since the last checkpoint is lost, but no result is wrong.

**The cause.** [The last save now follows those hooks](bug-lightning-stop-changes-averaged-weights.md), which may change the weights.

**The fix.** If the model or a callback has an `on_train_end` that is not Lightning's, the callback saves before those hooks too,
with all that a stop saves and a note that they are due (`before_end`). An attempt that finds the note, and nothing to train, calls
`on_train_start` as any attempt does, restores that state, and ends in the usual way.

**What it cost.** Such a run writes one more checkpoint at its end. The stop is still shown as `killed`. What could not be saved is
refused by name, as after any stop, and that includes an object that the last epoch's start made, or a hook that a step added. The same follows any other failure
in those hooks, where the next attempt used to train again.

**The test.** `test_a_run_that_is_killed_in_its_last_hook_is_not_trained_again` in `tests/gate/test_scripts_that_set_up_late.py`.
