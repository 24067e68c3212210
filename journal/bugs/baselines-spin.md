# A waiting segment, or a range with an exclusion, hung the baseline planners

**How it showed.** Independent tests of the core and of timing found that one such job stopped all placing under `best-fit`. The generator of commands then hung `best-fit` and `first-fit` on every seed, `cassini` on three of five, and found that `switches` raised instead.

**The cause.** `_front` chose jobs by one test and at full size, and its callers judged them by another and at the size that they would take.

**The fix.** `_front` gives only jobs that `_may_start` at the size that they would take. The cost on a deep queue of jobs that cannot start was not measured.

**The test.** `tests/scheduler/generated/test_streams.py`, and the tests of segments and exclusions in `tests/scheduler/queueing/test_always_answers.py`.
