# A trap died at its first `echo`

**How it showed.** A script with `exec > >(while read ...)` copied nothing at a stop. An independent test of stops found it.

**The cause.** Its reader was killed first, so the trap got SIGPIPE.

**The fix.** The output of a shell with traps is drained into the log, as a trainer's is. On a server that runs only steps, such output used to be dropped, and is now logged too.

**The test.** `test_nothing_that_the_shim_does_cuts_a_trap_short` in `tests/agent/shim/test_whole_traps.py`.
