# State that a script sums over its ranks was counted twice

**How it showed.** An independent test of the fixes saved the ranks' sum, and loaded it into the first alone. The job ended with other weights.

**The cause.** [The other ranks got back their own values](ranks-get-the-first-ranks-state.md), and the first kept the sum.

**The fix.** If any rank's value differs, all get back their own, the first too. Restoring only what came back as the first rank had it was tried, and lost a list of which the script saves only the tail. A class, a function or an enum's member is also replaced now, where it was changed in place.

**The test.** `tests/gate/test_by_rank.py`, the cases "summed into the first rank", "only its tail" and "a class".
