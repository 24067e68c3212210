# Replicas that first started together deleted each other's memos

**How it showed.** An independent test of a lab found that running replicas' memos had been deleted. Such a leader that died before its void would have halted the site.

**The cause.** A memo counts as left behind if its data folder is missing, and it was opened before anything had made that folder.

**The fix.** The folder is made first. Trying the memo's lock instead would not spare that of a replica which has just died, and could keep a starting one from its own.

**The test.** `test_but_not_that_of_one_which_has_just_had_its_first_start` in `tests/scheduler/replication/test_memo.py`.
