# Every rank resumed with the first's `defaultdict`

**How it showed.** An audit of the known limits led to it. Counts that a Lightning callback saves from a `defaultdict(lambda: 0)` became the first rank's.

**The cause.** A value that cannot be pickled is left to the script, and a lambda cannot be.

**The fix.** A `defaultdict`'s own function stays the script's, like an object. Doing so for every local function was undone: an independent test showed that those in a dictionary whose order differs by rank were swapped. Now any part that has no pickle stays the script's, if it is the only one of its type in that attribute. With several, the log says that the attribute is the first rank's.

**The test.** `tests/gate/test_by_rank.py`, with "beside a function that cannot be pickled". It also has the lock. Two locks are an expected failure in `tests/gate/test_unseen_state.py`.
