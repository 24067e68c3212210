# A trap's early error does not stop every removal

**How it showed.** Under `set -e`, a trap on `TERM` deleted the save after a failed `gzip`, with `find -delete`, or with `rm` after a `wait`. So did 0.3.
An independent test of this round's fixes found it.

**The cause.** An error before the trap's first `wait` is [put off](../errors-in-last-traps.md) until an `rm` or `mv`, and that `wait` forgives it.

**Still open.** No cure was tried. Ending the trap at once loses the copy at every stop of a trap that needs its trainer, while this takes a real failure.

**The test.** `test_an_early_error_spares_the_save_from_any_removal` in `tests/agent/shim/test_failing_traps.py` is expected to fail.
