# An objection counted as a failed save

**Found by** an independent test of `--after-save`. A Lightning job declined a stop and trained on. When it crashed, none of its own checkpoints was copied.

**Cause.** The library marked its last save as failed at any decline, and Lightning's own saves never reset that.

**Fix.** If a callback declines and its save has raised no error, the earlier word stands.

**Cost.** None. After a save that did raise, nothing is copied at a crash until the callback has saved again.

**Test.** `test_a_stop_that_an_objection_declines_is_no_failed_save`.
