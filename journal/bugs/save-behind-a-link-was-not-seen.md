# A save into a linked folder was shown as failed

**How it showed.** An independent test of stops linked `run/checkpoints` to another disk. The job failed at its time limit.

**The cause.** `find -H` follows only the path itself.

**The fix.** `find -L`.

**The test.** `tests/agent/shim/test_whole_saves.py`, `test_a_save_into_a_linked_folder_counts`.
