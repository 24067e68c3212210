# A stop at the end of a short stream loses the epoch's metrics

**How it showed.** Under Lightning, a stream gave fewer batches than its `__len__` said, and the job was stopped after the last. A hook that acted on the epoch's
mean got that of the epoch before, so the job succeeded with other weights. In the first epoch it crashed. An independent tester of the callbacks found it.

**The cause.** Lightning does not know that this batch is the last, so the stop comes before the epoch's end. What was logged is put back only after the next
attempt's first batch, and that epoch has none left.

**Open.** `Logged` would have to put its stand-ins back before the epoch's end too. It was found after the code was frozen for the release, so that was not tried.

**The test.** `tests/gate/test_lightning_habits.py`: `test_a_stop_keeps_the_metrics_of_a_stream_that_is_shorter_than_its_length` is expected to fail.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_lightning_habits.py`.
