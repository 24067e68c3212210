# A Lightning run that had stopped early ignored more epochs

**How it showed.** A training ended by `EarlyStopping` or `max_time`. It was given more epochs or time, trained nothing, and
succeeded. An independent tester of the clients found it.

**The cause.** The checkpoint says that the run was told to stop, so that a later attempt does not train on. That was obeyed
whatever the new limits were.

**The fix.** The checkpoint also has the most epochs, steps and seconds, and the run goes on if any of them has grown. A
checkpoint of an earlier release lacks them, and still trains nothing. The cost: a script whose `max_time` differs in each attempt
may train on after an early stop.

**The test.** `tests/gate/test_lightning_habits.py`: `test_a_training_that_stopped_early_goes_on_only_if_it_is_given_more`, and
the one after it.
