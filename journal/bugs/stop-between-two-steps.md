# A stop between two steps lost a sum of losses

**How it showed.** After [a fix](bare-optimizer-never-saves.md), a module that summed its losses over some batches before
`manual_backward` succeeded with other weights if it was stopped. An independent tester of that fix found it, before it was
released.

**The cause.** Under manual optimization the callback saved after any batch, and a checkpoint holds no graph.

**The fix.** It waits for an optimizer's step again.

**The test.** `tests/gate/test_lightning_habits.py`: `test_a_stop_waits_for_the_step_of_a_module_that_sums_its_losses`.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_lightning_habits.py`.
