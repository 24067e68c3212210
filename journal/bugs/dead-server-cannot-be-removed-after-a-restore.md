# A gang waited for a server's removal, and the removal for the gang

**How it showed.** After a restore, a gang that had succeeded was held until its dead first server was removed. That was refused for ever, since the gang "still has its port there". An independent test of restores found it.

**The cause.** A found attempt keeps its port, and any kept port barred a removal. That did no harm while a fence ended the wait.

**The fix.** A found attempt bars the removal only while a task of it is listed, or one of its servers is unheard. The hold's reason names the server and the command that ends the wait, and follows as servers are removed. `hocket doctor` lists the fenced servers that have yet to tell.

**The options.** The fence could have ended the wait again. But a finished job cannot be corrected, and a false failure cancels its dependents. A time limit only makes that rarer. So the wait stays, and says how to end it.

**Its cost.** Whoever only fences a dead server has jobs held until somebody reads their reason or runs `hocket doctor`.

**The test.** `tests/scheduler/core/test_waits_after_a_restore.py`.
