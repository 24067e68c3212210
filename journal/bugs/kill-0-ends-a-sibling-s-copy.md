# One trap's `kill 0` ended another's copy

**How it showed.** Two scripts of one job each ended their trap with `kill 0`. The quicker killed the other's copy of the checkpoint.
An independent test of stops found it. 0.3 kept the copy.

**The cause.** In 0.3 all that a trap started ignored SIGTERM. That was dropped so that a trap can kill its own helper.

**The fix.** In a trap, `kill 0` reaches only the script and the jobs that it had before. As in 0.3, it does not end what the trap itself has started.
Running the traps in turn would have cost them their time.

**The test.** `test_one_trap_s_kill_0_spares_the_copy_of_a_sibling_s` in `tests/agent/shim/test_traps_as_in_bash.py`.
