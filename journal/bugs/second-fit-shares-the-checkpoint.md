# A second `fit` of one Lightning trainer shares its checkpoint

**How it showed.** A script raised `max_epochs` after `fit`, and called it again. After a stop in the second, the next attempt crashed with "You restored a checkpoint
with current_epoch=5". An independent tester of the clients found it. After a stop in the second's first epoch, it succeeds with other weights.

**The cause.** Both save to the callback's one path, so the next attempt's first `fit` loads the second's checkpoint. Lightning refuses one that is
beyond its epochs. Otherwise it trains nothing, and the second `fit` makes a new optimizer, without the saved state.

**Open.** Each `fit` would need a checkpoint of its own, but the script chooses what each loads. Refusing a second `fit` would fail scripts that are never
stopped. It was found after the code was frozen for the release, so neither was tried.

**The test.** `tests/gate/test_lightning_habits.py`: `test_a_stop_in_a_second_fit_of_one_trainer_does_not_matter` is expected to fail.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_lightning_habits.py`.
