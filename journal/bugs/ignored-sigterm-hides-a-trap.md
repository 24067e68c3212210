# A script that ignored SIGTERM lost its trap on EXIT

**How it showed.** With `trap '' TERM`, the script was killed and the stop was not declined. An independent test of stops found it.

**The cause.** A trap on EXIT was inferred from the job's signal being caught.

**The fix.** It is inferred from SIGVTALRM too. A command that inherits the ignored signal is killed in time for the trap.

**The test.** `test_nothing_that_the_shim_does_cuts_a_trap_short` in `tests/agent/shim/test_whole_traps.py`.
