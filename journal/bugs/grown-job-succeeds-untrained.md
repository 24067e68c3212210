# A Lightning job that had grown succeeded untrained

**How it showed.** An independent test of the frameworks let a resizable job grow late in an epoch.

**The cause.** Skipping the batches that were done raised `StopIteration`, which Lightning took for the end of training.

**The fix.** Only a part: the job fails and says why. It should go on, so this is still a known issue.

**The test.** `test_an_epoch_that_is_now_shorter_than_its_place_does_not_end_the_training` in `tests/gate/test_harmless_library.py`.
