# One trap's `kill 0` ends another's copy (open)

**How it shows.** Two scripts of one job each end their trap with `kill 0`. The quicker kills the other's copy of the checkpoint, which
is lost. An independent test of stops found it. An earlier version kept the copy.

**The cause.** As in plain bash, `kill 0` reaches the whole process group, and so what other traps have started.

**No fix was tried.** `kill $(jobs -p)` ends only a script's own jobs.

**The test.** `test_one_trap_s_kill_0_spares_the_copy_of_a_sibling_s` in `tests/agent/shim/test_traps_as_in_bash.py`.
