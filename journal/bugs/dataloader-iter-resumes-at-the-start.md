# A step that draws its own batches resumed at the epoch's first

**How it showed.** With `training_step(self, dataloader_iter)`, a saved stop trained some rows twice and others never, and the job
succeeded. An independent tester of the clients found it.

**The cause.** The batches that were done are dropped from Lightning's fetcher, and this kind of fetcher then takes none. Nor does
the number of steps say how many were drawn.

**The fix.** That form is refused at the start, by name, unless the loader has a state. So such a script no longer runs under the
callback, even with no stop.

**The test.** `tests/gate/test_lightning_habits.py`: `test_a_step_that_draws_its_own_batches_is_refused`.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_lightning_habits.py`.
