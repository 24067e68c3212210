# A stop during a long `on_train_end` loses the training before it (partly open)

**How it showed.** An independent tester stopped a Lightning job whose `on_train_end` outlasted its save limit. The stop was shown
as `killed`, and the next attempt trained all 12 steps again. Work since the last checkpoint is lost, but no result is wrong.

**The cause.** [The last save now follows those hooks](lightning-stop-changes-averaged-weights.md), which may change the weights.

**The fix.** If the model or a callback has an `on_train_end` that is not Lightning's, the callback saves before those hooks too,
with all that a stop saves and a note that they are due (`before_end`). An attempt that finds the note, and nothing to train, calls
`on_train_start` as any attempt does, restores that state, and ends in the usual way.

**What it cost.** Such a run writes one more checkpoint at its end. The stop is still shown as `killed`.

**What that fix broke, and what was undone.** An independent tester of the callbacks found that the attempt after the kill failed for
good if an epoch's start had made a meter or a progress bar, or the model had a lazy layer: it repeats no epoch and no step, and so
refused them. And an `on_train_start` that copies the first weights was given the trained ones, which changed the result. So that save
is now left out if anything in it would be refused, or if the script has an `on_fit_start` or `on_train_start`. Such a run trains again, as before.
To pass over what is missing would not do: one `on_train_end` never looks at the last epoch's meter, and another picks its weights by it.

**The tests.** `test_a_run_that_is_killed_in_its_last_hook_is_not_trained_again` in `tests/gate/test_scripts_that_set_up_late.py`. In
`test_ordinary_scripts.py`, `test_a_kill_in_the_last_hook_changes_no_weight`, and `test_no_run_that_is_killed_in_its_last_hook_is_trained_again`,
which is expected to fail.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_ordinary_scripts.py` and `test_scripts_that_set_up_late.py`.
