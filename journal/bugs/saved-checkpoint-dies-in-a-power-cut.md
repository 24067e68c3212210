# A power cut lost a save that was shown as saved

**How it showed.** An independent test cut the power after a stop, under each of the five recipes.

**The cause.** Folders were never synced, and under some recipes nor were files.

**The fix.** Only a part: both callbacks sync files and folders. The other three recipes are still a known issue, and the power cut was not played again.

**The test.** `test_both_callbacks_sync_a_checkpoint_and_its_name` in `tests/gate/test_harmless_library.py`.
