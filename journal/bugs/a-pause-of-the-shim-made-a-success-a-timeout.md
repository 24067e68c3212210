# A pause of the shim made a success a timeout

**Found by** CI, where a test of a paused shim failed once. The task had exited with 0, and was shown as having reached its time limit.

**Cause.** The shim looked at its task, and then at the clock. If it stood still between the two, it judged a late clock by an old look.

**Fix.** It reads the clock first.

**Test.** `test_also_if_it_was_paused_at_the_worst_moment` pauses it just there.
