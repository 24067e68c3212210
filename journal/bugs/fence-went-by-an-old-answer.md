# A fence went by an old answer

**How it showed.** In an independent test of the leads, a fence gave up on a slow controller. A minute later a second one fenced the server,
which showed as on, and two attempts ran at once.

**The cause.** An answer that nobody had fetched was kept for three minutes, and a failure counts as none being on.

**The fix.** An answer is kept for 12 s, which is one round of a client's tries. `hocket fence` waits for as long as the command runs.

**What was tried or ruled out.** Falling back on the old failure if the new question is slow too would miss a controller that takes seconds
to say "on".

**The test.** `test_a_fence_does_not_go_by_an_old_failure_of_the_power_command` in `tests/scheduler/agents/test_needless_fences.py`.
