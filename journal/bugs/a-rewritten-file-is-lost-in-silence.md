# A file that steps rewrite was lost in silence

**How it showed.** An independent test of the fixes kept an array in a file that the script makes as it starts. A stop was `saved`, and the job ended with other weights.

**The cause.** [No results are compared](a-log-declines-every-stop.md) for such a step, and the file was as long as before.

**The fix.** The record has the checksums of its first 16 MiB, from the first step and from the stop. A file that is back at the first is refused by name. Any other change only warns, since a hook may have logged a line.

**The test.** `tests/gate/test_odd_saves.py`, `test_a_file_that_steps_rewrite_is_refused_by_name_if_it_was_made_anew` and the next.
