# A replay outlasted an epoch that a hook had ended

**Found by:** an independent test of stops.

**How it showed:** `on_train_batch_start` returned -1 just after a `saved` stop. The next attempt failed at its replay, though nothing was lost.

**Cause:** The epoch's end closed a step that was being recorded, but not one that was being replayed. So the skipped batch was compared with the next epoch's first.

**Fix:** The epoch's end closes a replay that has begun.

**Cost:** None.

**Test:** `tests/gate/test_odd_saves.py`, `test_a_stop_just_before_a_hook_ends_the_epoch_resumes_exactly`.
