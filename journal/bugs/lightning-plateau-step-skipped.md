# Under Lightning, a stop skipped a step of ReduceLROnPlateau

**How it showed.** After a stop in mid-epoch the learning rate fell an epoch late, and the weights differed.

**The cause.** Lightning leaves that step out while it counts as restarting, which lasts for the whole epoch. The
callback also stopped in `on_train_batch_end`, before the batch's validation and plateau step, and the epoch's metrics
were lost.

**The fix.** It now stops only between two batches, when all that follows the first is done. The next attempt gets the
metrics back, and ends its restart before its first batch. A stop may now wait for a validation in mid-epoch. The
checkpoint has a new entry, `hocket_progress`; older ones still load.

**The test.** `tests/gate/test_lightning_settings.py::test_a_stop_skips_no_validation_or_step_of_a_plateau`.
