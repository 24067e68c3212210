# Failed hooks were counted apart, and against the wrong user

**How it showed.** In an independent test of the hooks, one job whose prolog and epilog both failed drained 6 servers, where the limit was 3. And a user was held for servers that had been undrained, and then drained for another user's epilogs.

**The cause.** Prologs and epilogs each had a limit. A server stayed in a user's list while it was drained for anybody's epilog.

**The fix.** One function says whether a user's hooks may drain one more server, and counts both kinds. A server is in one user's list at most.

**Its cost.** A user whose epilogs keep the limit's servers drained is also held at the next failed prolog.

**The tests.** `test_nor_those_that_have_since_been_drained_for_another` and the two after it, in `tests/scheduler/core/test_harmless_epilogs.py`.
