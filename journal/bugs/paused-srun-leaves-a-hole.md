# A paused `srun` left a hole in its output

**How it showed.** The script's server paused for over 5 s while a task printed 1 MB in its save. Most of that vanished, with no notice. An independent test of the known issues found it.

**The cause.** So as not to hold up a save, an ending step dropped whatever exceeded 256 KiB, and kept no count.

**The fix.** An ending job's steps hold 64 MiB on each server. Beyond that, the bytes are counted in a line on `srun`'s standard error and in `Lost output`. Holding the writer instead would have traded the save for its output.

**The test.** `test_what_a_save_prints_while_srun_is_away_arrives_or_is_shown_as_lost` in `tests/end_to_end/test_ending_steps.py`.
