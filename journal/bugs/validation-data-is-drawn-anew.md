# Data for validation that was drawn differs after a stop (open)

**How it showed.** Lightning's `val_dataloader` drew a random subset. After a stop the job validated on another, and whatever
followed that loss changed. An independent tester of the clients found it.

**The cause.** Lightning calls that hook once in each attempt: for its sanity check, which a resumed run skips, or at the first
validation.

**The fix.** None was built. The draws of its first call would have to be kept in every later checkpoint, and the call repeated
with them, without disturbing the training's. Draw the subset from a generator with a seed of its own.

**The test.** `tests/gate/test_lightning_habits.py`: `test_a_stop_keeps_data_for_validation_that_was_drawn`, which is expected to
fail.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_lightning_habits.py`.
