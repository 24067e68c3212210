# With `save_total_limit=1` a finished training is trained again (open)

**How it showed.** An independent tester found it. A Trainer had `save_total_limit=1`, and its best model was not its last. It was stopped
at its last step or after it. The next attempt trained again from the best checkpoint. A script whose loss depends on a count of its steps
then succeeded with other weights. Without such state the weights were the same, and only time was lost.

**The cause.** As it ends, the Trainer deletes every checkpoint but the best. That includes the last, which says that training is over.
The best is an ordinary checkpoint, without the [state outside it](../../docs/frameworks.md).

**The fix.** None yet. The callback could keep the Trainer from deleting the last, at the cost of one more checkpoint on disk.
`save_total_limit=2` avoids it.

**The test.** `test_the_last_checkpoint_outlasts_a_better_one` in `tests/gate/test_whole_scripts.py` is expected to fail with a limit of 1.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_whole_scripts.py`.
