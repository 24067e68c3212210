# A trap's `wait` returned before its copy had ended (partly open)

**How it showed.** A job was cancelled during a trap's `cp ... & wait; rm ...`, and the `rm` overtook the copy. Reading the code found it.

**The cause.** The signal that keeps the script from going on interrupts `wait`.

**The fix.** The prelude waits again, for what `$_` names.

**Still open.** That `wait` returns an error. Turning `set -e` off for one command was tried, but bash has decided to exit before it runs any trap.
The signal cannot come after the `wait`, since by then the script may have gone on.

**The tests.** `test_a_wait_that_is_under_way_in_a_trap_lasts_until_its_copy_ends` and `test_also_under_set_e` in `tests/agent/shim/test_whole_traps.py`.
