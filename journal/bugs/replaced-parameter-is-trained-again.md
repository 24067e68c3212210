# A parameter that a hook replaced is trained again after a stop

**How it showed.** Under Lightning, a hook put a new `Parameter` in the place of a bias. After a stop the job succeeded with other weights.
An independent tester of the clients found it.

**The cause.** The optimizer keeps the old parameter, so the new one is never trained, which is seldom what the script meant. The next attempt makes its
optimizer from the model, and so trains it. The checkpoint has values by name, and does not say which parameters the optimizer held.

**Open.** A stop would have to note which of the model's parameters the optimizers lack, and the next attempt refuse if that differs.
It was found after the code was frozen for the release, and new refusals have failed sound scripts before, so that was not tried.

**The test.** `tests/gate/test_lightning_habits.py`: `test_a_parameter_that_a_hook_replaced_is_not_trained_after_a_stop` is expected to fail.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_lightning_habits.py`.
