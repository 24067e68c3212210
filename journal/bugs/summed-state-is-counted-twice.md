# State that a script sums over its ranks was counted twice

**How it showed.** An independent test of the fixes saved the ranks' sum, and loaded it into the first alone. The job ended with other weights.

**The cause.** [Each rank got back its own value](ranks-get-the-first-ranks-state.md), whatever the script had loaded.

**The fix.** A value is restored only if it came back as the first rank had it. A class, a function or an enum's member is also replaced now, where it was changed in place.

**The test.** `tests/gate/test_by_rank.py`, the cases "summed into the first rank" and "a class".
