# Half a copy was shown as saved (partly open)

**How it showed.** A trap failed half way through its copy of the checkpoint, and the stop was `saved`: after a later `trap 'exit 0' EXIT`, beside
a background job, or with `cp ... && rm ...`. Independent tests of stops found the first two.

**The cause.** [A failed trap](failed-trap-counts-as-saved.md) was known only by how its script ended.

**The fix.** A trap leaves a file for the shim at an error under `set -e` or `ERR`. The stop is then `unconfirmed`.

A failed `cp`, `mv`, `rsync`, `scp` or `tar` leaves it too, even if the trap tests it or has no guard. Noting every such failure
[spoiled good stops](harmless-errors-spoil-a-trap.md), so one whose sources are all missing is passed over. A trap that is killed is doubted as well.

**Still open.** With no guard, any other program's failure stays unseen. It looks like the `rm no/such` that many traps expect.

**The tests.** `test_or_if_a_copy_failed_half_way_however_the_trap_takes_that` in `tests/agent/shim/test_harmless_errors_in_traps.py`, and
`test_a_save_is_doubted_if_the_trap_that_made_it_failed` in `tests/agent/shim/test_traps_as_in_bash.py`.
The latter also shows that `exit 130`, from a trap that serves `INT` and `TERM` alike, is no longer taken for an error.
