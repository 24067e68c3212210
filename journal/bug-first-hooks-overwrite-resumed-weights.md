# A training's first hooks overwrote the resumed weights

**How it showed.** An independent tester of the clients stopped a Lightning model that initialises a layer in `on_fit_start` or
`on_train_start`, and a run with a `LearningRateFinder`. Each succeeded with other weights. The Trainer's `on_train_begin` did the same.

**The cause.** The frameworks call those hooks after they have loaded the checkpoint, which has had them already. The finder also loads
a checkpoint of its own, in place of the run's.

**The fix.** If the script has such a hook, the checkpoint is loaded once more after it, as after a repeated epoch's start.
`LearningRateFinder` and `BatchSizeFinder` are refused by name. A `Tuner` before `fit` is not.

**What it cost.** One more load, with one more call of each `on_load_checkpoint`. Those hooks can no longer change the weights or the
optimizer of a stopped run on purpose.

**The tests.** In `tests/gate/test_whole_scripts.py`: `test_a_first_hook_does_not_overwrite_the_resumed_weights`,
`test_a_finder_is_refused` and `test_the_tuner_may_search_before_training`.
