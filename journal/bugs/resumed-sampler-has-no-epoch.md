# The Trainer resumed rebalanced batches in another order

**How it showed.** An independent test of the frameworks used `batch_rebalance` on two ranks.

**The cause.** The sampler that skips batches hides the real one from the Trainer's `set_epoch`.

**The fix.** The callback makes the same calls on the loader before it is wrapped.

**The test.** `tests/gate/test_exact_resumes.py`, `test_a_batch_sampler_has_its_epoch_again`.
