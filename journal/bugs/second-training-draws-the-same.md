# A Trainer that trained again gave its data the same draws

**How it showed.** A review called `trainer.train()` twice under `SaveOnSignal`. The second training had exactly the
augmentation of the first. Without the callback it has its own.

**The cause.** The data's draws were seeded from the process's seed and the epoch, and epochs count from 0 each time.

**The fix.** The seed also includes how many trainings that Trainer has begun, which the checkpoint holds as one more
number. With `model_init` the Trainer seeds everything anew itself, so there the count stays 0.

**The test.** `tests/gate/test_fresh_draws.py::test_a_trainer_that_trains_again_draws_anew`.
