# What a save printed to `| awk` missed the output file

**How it showed.** At a forced end it was only in the job's log. A review of the manual found it.

**The cause.** The reader stays frozen, and the shim emptied its pipe straight into the log.

**The fix.** If the reader prints to the output file, the shim passes it there, unfiltered.

**The test.** `test_a_cancelled_save_s_output_reaches_the_output_file_past_any_reader` in `tests/agent/shim/test_traps_as_in_bash.py`.
