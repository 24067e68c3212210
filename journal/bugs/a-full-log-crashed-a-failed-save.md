# A log on the full disk turned a failed save into a crash

**Found by:** an independent test of stops.

**How it showed:** The disk of both the checkpoint and the log filled. The save failed, and the trainer died in place of declining.

**Cause:** Printing the traceback raised the same error, outside any guard.

**Fix:** All that the library prints goes through `gate/printing.py`, which ignores such errors.

**Cost:** None.

**Test:** `tests/gate/test_stops.py`, `test_a_save_that_fails_is_no_checkpoint_and_survives_a_log_on_a_full_disk`.
