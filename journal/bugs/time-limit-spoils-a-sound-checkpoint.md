# A time limit replaced a sound checkpoint with one that was refused

**How it showed.** An independent test of the frameworks used a list that each epoch clears. The job failed at its limit, and could not resume.

**The cause.** A forced end did not wait for the epoch's end, and its marked checkpoint took the only sound one's place.

**The fix.** It waits for half of the time that the shim gives it. A marked checkpoint leaves the sound one beside it, which is used once the marked one is deleted. Going back unasked was rejected: the sound one may be days older, where one name in `harmless` would lose nothing.

**The test.** `tests/gate/test_exact_resumes.py`, `test_a_forced_end_waits_for_the_epoch_s_end_that_clears_a_list` and the next.
