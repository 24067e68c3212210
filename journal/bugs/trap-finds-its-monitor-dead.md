# A trap failed since its monitor was dead

**How it showed.** Under `set -e`, `jobs -p | xargs kill` failed, and the trap ended before its copy. An independent test of stops found it.

**The cause.** The shim had killed the script's background jobs first.

**The fix.** They stay frozen until the trap signals them, only waits, or has used half of its time. They cannot be thawed, since one may watch the trainer and publish.

**The test.** `test_nothing_that_the_shim_does_cuts_a_trap_short` in `tests/agent/shim/test_whole_traps.py`.
