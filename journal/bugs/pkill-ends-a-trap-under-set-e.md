# Under `set -e`, a trap that begins with `pkill -P $$` keeps no checkpoint (open)

**How it shows.** The trap ends there, before its copy. An independent test of stops found it. An earlier version kept the copy.

**The cause.** Traps keep their script's `set -e`, and run after the trainer has left. Only bash's own `kill` is forgiven for finding nobody.

**No fix was tried.** Write `pkill -P $$ || true`.

**The test.** `test_a_trap_that_first_signals_its_children_by_pkill_keeps_the_checkpoint` in `tests/agent/shim/test_traps_as_in_bash.py`.
