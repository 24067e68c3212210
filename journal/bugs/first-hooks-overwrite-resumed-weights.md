# A training's first hooks overwrote the resumed weights

**How it showed.** An independent tester of the clients stopped a Lightning model that initialises a layer in `on_fit_start` or
`on_train_start`, and a run with a `LearningRateFinder`. Each succeeded with other weights. The Trainer's `on_train_begin` did the same.

**The cause.** The frameworks call those hooks after they have loaded the checkpoint, which has had them already. The finder also loads
a checkpoint of its own, in place of the run's.

**What is fixed.** `LearningRateFinder` and `BatchSizeFinder` are refused by name. A `Tuner` before `fit` is not. **The hooks are still open.**

**What was tried, and undone.** If the script had such a hook, the checkpoint was loaded once more after it. That
[crashed ordinary scripts](second-load-crashes-scripts.md) and [gave others wrong weights](second-load-replaces-the-optimizers-groups.md),
all of which had resumed rightly before, and most scripts with such a hook change no weights in it. So it was taken out.

**Why not copy the values back.** That was weighed and not built. It calls no code of the script's, but a hook that initialises a layer looks like one
that finishes the load on purpose, as by fetching a frozen part that the checkpoint holds in lower precision, or by setting a new rate.
The first must be undone and the second must not. A refusal would fail the second too.

**The way round.** Initialise in the constructor, or only when no checkpoint is given.

**The tests.** In `tests/gate/test_whole_scripts.py`: `test_a_first_hook_does_not_overwrite_the_resumed_weights`, which is expected to fail,
`test_a_finder_is_refused` and `test_the_tuner_may_search_before_training`.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_whole_scripts.py`.
