# A Lightning run that had stopped early ignored more epochs

**How it showed.** A training ended by `EarlyStopping` or `max_time`. It was given more epochs or time, trained nothing, and
succeeded. An independent tester of the clients found it.

**The cause.** The checkpoint says that the run was told to stop, so that a later attempt does not train on. That was obeyed
whatever the new limits were.

**The fix.** The checkpoint also has the most epochs and steps that the script gave, and its time if that ran out. The run goes on
if any of them has grown. An independent tester of that fix showed that its first form also took a `max_time` that differs in each
attempt, or a limit that a hook sets, for more. A checkpoint of an earlier release still trains nothing. Given more `max_steps`,
`EarlyStopping` may fail for want of its metric, as it does without the callback.

**The test.** `tests/gate/test_lightning_habits.py`: `test_a_training_that_stopped_early_goes_on_only_if_it_is_given_more`, and
the two after it.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_lightning_habits.py`.
