# A job that finished just after its time limit failed, for a save that nobody had begun

**How it showed.** Its script had a trap that only cleans up, and ended by itself while the shim was looking for a trainer. The
slow tests found it, and it showed again in 2 of 60 tries under load.

**The cause.** A process that has ended no longer shows its program. So the shell, found a moment before, passed for a trainer
that had left without saving.

**The fix.** One that has ended is still known for a shell, by an earlier look or by its name.

**The test.** `tests/agent/shim/test_ending_shell.py`.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_ending_shell.py`.
