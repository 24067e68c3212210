# An object that a finished training's hooks made is missing after a stop (open)

**How it showed.** An independent tester found it. A first training made a distribution at each epoch's start, or in Lightning's
`on_train_start`, and a second used it if it was there. After a stop in the second, the script succeeded with other weights.
Epochs' hooks did so under both frameworks.

**The cause.** An attempt that finds a training finished calls none of its epochs' hooks, nor `on_train_start`. What those make is not
saved or named as lost, since an attempt that resumes within the training makes it again.

**The fix.** None. To refuse it would fail every script that makes a meter in each epoch. Repeating those hooks and undoing their
work on the weights has not been tried. Make such an object before the training.

**The test.** `test_a_second_training_has_an_object_that_a_hook_of_the_first_made` in `tests/gate/test_whole_scripts.py` is expected to fail.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_whole_scripts.py`.
