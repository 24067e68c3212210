# An inner `kill 0` spoilt the outer script's trap

**How it showed.** A launch script had `trap 'kill 0' EXIT`, and the batch script's own trap on EXIT copied nothing. An independent test of stops found it.

**The cause.** The pending SIGTERM began that trap, and the prelude's `exit` then left it.

**The fix.** The prelude runs the text of the trap on EXIT itself.

**The test.** `test_nothing_that_the_shim_does_cuts_a_trap_short` in `tests/agent/shim/test_whole_traps.py`.
