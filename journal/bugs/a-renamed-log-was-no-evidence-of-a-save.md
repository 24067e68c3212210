# A renamed log was no evidence of a save

**Found by** an independent test of [the fix for open files](open-files-misled-a-stop.md). A handler closed its journal of results, and renamed it into place as the checkpoint.

**Cause.** A file that was open for appending was left out by its inode alone. So would be a new file that is given a deleted log's inode.

**Fix.** It is left out only while it has both its inode and its name.

**Cost.** A log with an unusual name that is rotated during a stop passes for a save, as in 0.5.

**Tests.** `test_but_one_that_the_handler_puts_in_place_is`.
