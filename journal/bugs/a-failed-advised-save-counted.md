# An advised save that failed counted as a checkpoint

**Found by:** an independent test of stops.

**How it showed:** A borrower whose every save failed seemed to lose least, and was evicted first.

**Cause:** The error was caught inside the block that times a save, which took a normal exit for success.

**Fix:** `save_if_asked` and both callbacks tell that block when no checkpoint came of it, on any rank.

**Cost:** None.

**Test:** `tests/gate/test_odd_saves.py`, `test_an_advised_save_that_fails_is_not_told_as_a_checkpoint`.
