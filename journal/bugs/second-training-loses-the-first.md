# A stop in a second training lost what the first had changed

**How it showed.** An independent tester of the clients stopped a script that pretrains and then fine-tunes, under both frameworks.
The stop was `saved`, and the job succeeded with other weights: a temperature that the first training had lowered was 1.0 again.

**The cause.** A training's last save had no attributes unless a stop came just then. The next attempt passed the first training with
nothing to restore, and the second had taken those values for its first ones. The random generators were lost in the same way.

**The fix.** The last save always has the attributes and the generators, and an attempt that finds the training finished restores them.
Hooks that the first training had added to the model are awaited in its next. A finished training that is given more epochs neither
restores nor refuses anything, since the script may have set new values, and no stop need have happened.

**What it cost.** The last checkpoint of a run that was never stopped now holds its changed attributes, such as a cache that is not
`trusted`. An attempt that follows a finished training refuses what could not be saved, as after any stop.

**What is left.** Such an attempt calls no epoch's hooks of the finished training, nor Lightning's `on_train_start`. An object that only those
make is missing afterwards. To refuse it would fail every script that makes a meter in each epoch.

**The tests.** The first three in `tests/gate/test_whole_scripts.py`.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_whole_scripts.py`.
