# Half a copy was shown as saved (partly open)

**How it showed.** A trap failed half way through its copy of the checkpoint, and the stop was `saved`: after a later `trap 'exit 0' EXIT`, beside
a background job, or with `cp ... && rm ...`. Independent tests of stops found the first two.

**The cause.** [A failed trap](failed-trap-counts-as-saved.md) was known only by how its script ended.

**The fix.** A trap leaves a file for the shim at an error under `set -e` or `ERR`. The stop is then `unconfirmed`.

**Still open.** A failure that is tested, as in `cp ... && rm ...`, or that has no guard, stays unseen. Noting every failed copy
[was tried and undone](harmless-errors-spoil-a-trap.md).

**The test.** `test_a_save_is_doubted_if_the_trap_that_made_it_failed` in `tests/agent/shim/test_traps_as_in_bash.py`.
It also shows that `exit 130`, from a trap that serves `INT` and `TERM` alike, is no longer taken for an error.
