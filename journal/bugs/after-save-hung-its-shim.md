# An `--after-save` hung its shim, and kept the slots

**How it showed.** With 40 levels of `$((...) )` in `--after-save`, a job's end was never reported, even after a cancellation. An independent test of the servers found it.

**The cause.** `strict_shell.py` reads `((` as arithmetic, and again as two subshells if that fails, so each level doubled the work. The agent gave a shim no deadline.

**The fix.** At most 32,768 letters are read again. Beyond that the command fails, and the message says to write `( (`. And [the agent ends what is overdue](../the-agent-ends-what-is-overdue.md).

The first try remembered where `((` had failed. A fuzzer then showed that a run of `(` still took quadratic time.

**The cost.** About ten such levels are the most that a command may have.

**The tests.** `tests/agent/test_odd_texts.py`.
