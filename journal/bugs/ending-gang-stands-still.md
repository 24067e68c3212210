# A gang that was being ended stood still for 5 s if one of its servers was off

**How it showed.** A looping job made no loop for 4.8 s and 5.6 s before its warning, in two runs. The check allows 4 s. An
independent tester found it, with the check of the promises.

**The cause.** Since [an earlier fix](cancellation-publishes-half-a-model.md), a shim pauses all of its task until the other
shims have answered.

**The fix.** Only wrappers need that. A trainer that has none is let go on after a second, and is warned when the wait is over, as
before. A trainer under a script still stands still.

**The test.** `test_a_bare_trainer_goes_on_while_a_silent_shim_is_awaited` in `tests/end_to_end/test_peers.py`.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_a_bare_trainer_goes_on_while_a_silent_shim_is_awaited`.
