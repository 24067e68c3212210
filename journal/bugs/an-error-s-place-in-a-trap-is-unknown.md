# Nothing shows whether a trap failed before its copy or after it (partly open)

An independent test of the fixes found these, under `set -e`.

- A command that gives 143 ends a trap before its copy, and the stop is `saved`, as in 0.3.
- A trap fails as it tidies up after a whole copy, and the stop is `unconfirmed`. 0.3 said `saved`.

**The cause.** A trap is judged only by the status that ends it.

**What failed.** Noting every 143 [spoiled good stops](harmless-errors-spoil-a-trap.md).

**The fix.** A 143 that ends a trap is noted, unless it is the status of the trap's only command.

**Still open.** If the trainer's end has begun the script's trap on `ERR`, bash runs no other, and that 143 looks like `exit $status`.
And a trap that fails as it tidies up stays `unconfirmed`, since a second copy may have been next.

**The tests.** They are in `tests/agent/shim/test_failing_traps.py`.
