# Under Lightning, a stop lost state that no checkpoint holds

**How it showed.** A run ended with other weights after a stop if a hook had set a plain attribute in an earlier epoch, or
if a loader with a state augmented at random: in its workers, or in the batch that Lightning reads ahead. Beside a loader
with a state, one without began its epoch again.

**The cause.** Neither attributes nor the workers' generators are in Lightning's checkpoint. A loader with a state is not
loaded again, which is how others get their place and their draws back.

**The fix.** The callback notes the attributes of the model, its parts and the objects around it before the first epoch
(`gate/attributes.py`). A stop saves those that have changed, both as they were before the epoch's hooks and as
they are. One that is no plain value could only be pickled, so the next attempt refuses by name. The batch that was read
ahead is read again with the same draws. Loaders with a state are refused at the start if they may have workers, or are
mixed with others. The costs: three passes over the attributes in each epoch, two copies of the changed ones for each process in the checkpoint, and refusals of
harmless objects and of workers that draw nothing, until the script names them in `trusted`.
[State that is kept elsewhere](state-that-a-stop-did-not-see.md) was mended later.

**The test.** `tests/gate/test_lightning_attributes.py`, and in `tests/gate/test_lightning_epochs.py`,
`test_a_stop_keeps_state_that_is_outside_the_checkpoint` and `test_loaders_that_a_stop_would_change_are_refused_at_the_start`.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_loaders_that_a_stop_would_change_are_refused_at_the_start`.
