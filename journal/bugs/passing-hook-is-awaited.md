# A hook that lasted for one training had the next refused

**How it showed.** An independent tester of whole scripts added a monitor's hook in `on_train_start` and removed it in `on_train_end`. A stop in a
second training failed the job, naming `model.a.hooks`. No release had this.

**The cause.** The last save compared with the hooks after `on_train_start`, and so noted a removal, which the next training was to repeat.
But an attempt that finds a training finished never adds that hook.

**The fix.** The last save notes a removal only if the hook was there before `on_train_start`. It cost nothing.

**What is left.** The tester also showed that anything unsaveable which a finished training left is refused, even if nothing reads it again, where
the last release went on. That is [the cost of another fix](second-training-loses-the-first.md), and was kept. An object that the rest of the script
reads if it is there looks the same, and going on without it gives other weights in silence. The refusal names it, and `trusted` lifts it.

**The tests.** In `tests/gate/test_whole_scripts.py`: `test_a_hook_that_lasts_for_one_training_is_not_awaited_in_the_next`,
`test_no_second_training_goes_on_with_a_hook_that_the_first_removed`, and `test_what_a_finished_training_left_unread_is_not_refused`, which is expected to fail.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_whole_scripts.py`.
