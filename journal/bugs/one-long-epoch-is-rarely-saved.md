# One long epoch was rarely saved as advised

**How it showed.** An independent test of the frameworks found it by reading. With a list that is cleared every few steps, a crash lost the whole epoch.

**The cause.** A save that was put off was tried again only at the epoch's end, or a whole interval later.

**The fix.** It is also tried as often as 1% of the time allows. A job that objects for good pays that 1%.

**The test.** `tests/gate/test_odd_saves.py`, `test_an_advised_save_that_is_put_off_is_tried_again_within_the_epoch`.
