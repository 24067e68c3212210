# A count that began elsewhere hung a resume

**How it showed.** A script keeps an `itertools.count` that begins at a random number. After a stop, the next attempt hung as it
resumed, or crashed with a `ValueError`. An independent tester of the clients suspected it, and a test then showed it.

**The cause.** Others may share a count, so it is restored in its place, by drawing from it until it is where the saved one was.
Nothing bounded the draws.

**The fix.** At most 2³² are drawn. A count that is further off is replaced by the saved one, as one that is ahead already was. It
cost nothing.

**The test.** `tests/gate/test_ordinary_scripts.py`: `test_a_count_may_begin_far_from_the_last_attempt_s`.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_ordinary_scripts.py`.
