# A Lightning job that grew late in an epoch did not train on

**How it showed.** An independent test of the frameworks saw it succeed with no epoch done. A first fix made it fail by name.

**The cause.** Its saved place was beyond the epoch's new end.

**The fix.** It goes on at the epoch's last step. Ending the epoch at once would skip its validation and its schedulers.

**The test.** `tests/gate/test_harmless_library.py`, `test_an_epoch_that_is_now_shorter_than_its_place_does_not_end_the_training`.
