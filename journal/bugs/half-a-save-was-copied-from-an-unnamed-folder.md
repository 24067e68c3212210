# Half a save was copied from a folder that `--after-save` did not name

**Found by** an independent test of the last fixes to `--after-save`. It came with them, and is in no release.

**Cause.** A handler's error is excused if the paths that the command names have a file of this attempt, and did not change. With `sh copy.sh shared` that file was a config in the destination, and the source was never looked at.

**Fix.** The excuse holds only for a command that runs nothing but known copying tools, with no `.`, no substitution and no braces. The first try had missed the braces. Any other is not run after a handler's error, which loses the work since its last copy, but no sound checkpoint.

**Test.** Two more cases of `test_a_handler_s_error_spoils_no_save_that_it_is_seen_to_leave_alone`.
