# Generated tests failed if the machine stalled

**How it showed.** Five Hypothesis tests failed when one example took over 200 ms.

**The cause.** That is Hypothesis's default deadline, and only some tests had switched it off.

**The fix.** `tests/conftest.py` loads a profile with no deadline for all.

**The test.** `test_a_stall_does_not_fail_a_generated_test`, in `tests/test_ci.py`.
