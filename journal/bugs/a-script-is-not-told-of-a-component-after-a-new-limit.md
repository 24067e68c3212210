# After a new time limit, a script's `srun` hung on a component that had ended

**Found by** an independent test of [how a set ends](../how-a-set-ends.md), which caused it. The component had missed an extension, or was given one after it had run out of time.

**Cause.** A script that is about to reach its own limit is not told that a component has. That was judged by equal limits, and not by moments.

**Fix.** The script's own end must also come within a minute of the component's (`parts._is_to_end_too`).
An older test had a component run out of its hour at once. It now waits that hour, and asserts the same.

**Test.** `test_so_it_is_of_one_that_missed_an_extension_or_was_given_it_too_late` in `tests/scheduler/core/test_ends_of_sets.py`.
