# Nothing shows whether a trap failed before its copy or after it (open)

An independent test of the fixes found these, under `set -e`.

- A command that gives 143 ends a trap before its copy, and the stop is `saved`, as in 0.3.
- A trap fails as it tidies up after a whole copy, and the stop is `unconfirmed`. 0.3 said `saved`.

**The cause.** A trap is judged only by the status that ends it.

**What failed.** Noting every 143 [spoiled good stops](harmless-errors-spoil-a-trap.md).

**The tests.** The expected failures in `tests/agent/shim/test_failing_traps.py`.
