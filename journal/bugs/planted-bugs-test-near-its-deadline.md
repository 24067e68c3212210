# A test of planted bugs ran close to its deadline

**How it showed.** `test_bugs_in_the_fine_print_are_caught` took up to 88 s of its 120.

**The cause.** It waited for a whole campaign with the deadline that is meant for one condition.

**The fix.** It waits until the bugs are caught or the campaign ends, which fails it as before. The campaign, its seed
and the checkers' deadlines are unchanged. A hang ends it after 15 minutes.

**The test.** `tests/faults/test_planted.py` itself.
