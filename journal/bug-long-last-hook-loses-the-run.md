# A stop during a long `on_train_end` loses the training before it

**How it showed.** An independent tester stopped a Lightning job whose `on_train_end` outlasted its save limit. The stop was shown
as `killed`, and the next attempt trained all 12 steps again. Work since the last checkpoint is lost, but no result is wrong.

**The cause.** [The last save now follows those hooks](bug-lightning-stop-changes-averaged-weights.md), which may change the weights.

**Still open.** Saving before them too is not enough: an attempt with nothing left to train calls no `on_train_end`, so it would
succeed without their work. It would have to call them itself, without the start that callbacks expect. Do long work after `fit`,
or let `--save-limit` cover it.

**The test.** `test_a_run_that_is_killed_in_its_last_hook_is_not_trained_again` in `tests/gate/test_scripts_that_set_up_late.py`
is expected to fail.
