# `trap 'exit 0' EXIT` hides a trap that failed (open)

**How it shows.** Under `set -e`, a trap on `TERM` fails half way through its copy of the checkpoint. The stop is shown as `saved`.
An independent test of stops found it.

**The likely cause.** [A failed trap](failed-trap-counts-as-saved.md) is known by how its script ends, and the later trap makes that a success.

**No fix was tried.**

**The test.** `test_a_save_is_doubted_though_a_later_trap_exits_with_0` in `tests/agent/shim/test_traps_as_in_bash.py`.
