# The Hugging Face Trainer resumed in the wrong epoch, or repeated its start

**How it showed.** An independent tester of the frameworks' recipes found three ways to other weights.

| with | the cause | the fix |
| --- | --- | --- |
| a stop at an epoch's last step, which `save_steps` had saved | That checkpoint lacks the epoch's end, so each later epoch drew the augmentation of the one before. | An epoch's end makes the checkpoint stale. |
| an `on_epoch_begin` that changes the weights, or draws | The Trainer calls it again, and for a stream in each past epoch. | Leave it out for past epochs, and load the checkpoint again after it. |
| a callback that ended an epoch early | The Trainer finds the epoch by dividing the step. | Resume by our own count, as for a stream. |

**What it cost.** One more save at such a stop, and at the end of a run with its own `on_epoch_end`. A second load for a run with its own `on_epoch_begin`.

**The test.** In `tests/gate/test_state_outside_checkpoints.py`, `test_a_stop_keeps_it_under_the_trainer` and `test_a_stop_keeps_it`.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_state_outside_checkpoints.py`.
