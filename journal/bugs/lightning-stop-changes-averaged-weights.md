# Under Lightning, a stop changed averaged weights, and dropped gradients

**How it showed.** An independent tester of the frameworks' recipes found four ways to other weights.

| with | the cause | the fix |
| --- | --- | --- |
| `EMAWeightAveraging`, or any `on_train_end`, and a stop in the last step | We left before those hooks, and the next attempt calls none. | Save and leave after them all. |
| `EMAWeightAveraging` and an `on_train_epoch_start` | To undo the repeated hook we loaded the checkpoint's weights, which are the average. | Give the callbacks the checkpoint again too. |
| manual optimization, where one optimizer accumulates | The other's step made it seem that no gradient was waiting. | A stop saves the gradients. |
| `ModelPruning`, or `StochasticWeightAveraging` (which crashed) | They cannot resume within an epoch. | Refuse them at the start. |

**What it cost.** Under manual optimization a stop's checkpoint has the gradients: once, and again for each process whose own differ.

**The test.** In `tests/gate/test_state_outside_checkpoints.py`, `test_a_stop_keeps_it_under_lightning` and
`test_a_callback_that_cannot_resume_is_refused_at_the_start`.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_state_outside_checkpoints.py`.
