# A restore let a server's second machine in

**How it showed.** A machine with a server's credentials and another address was turned away, until a restore. Then the running job
was declared lost, or a forgotten one was killed. And a replaced machine that booted before its successor took a job, which then ran
twice. An independent tester of [the earlier fix](replaced-server-returns.md) found them.

**The cause.** A restore empties the launch table, on which the check rested, and it did not count orphans. The log learns of new
credentials only when they register, though the runbook said that older ones are void once they are issued.

**The fix.** After a restore, an agent at another address must show some task, or the orphans that are known. Otherwise it needs a
fence, which is the cost for an idle server whose address has changed since the backup. The runbook has a replaced machine's
credentials revoked. Without that step, the old machine still gets in if it boots first, or after a restore to before its replacement.

**The test.** `tests/scheduler/core/test_rivals.py`.
