# A server that was fenced after a restore never told what it had run

**How it showed.** It came back with its disk. One job stayed unknown and uncharged, and another that had succeeded ran again at its release. An independent test of the operator's tools found it.

**The cause.** A fence cleared the server's gap, which also said that it had something to tell.

**The fix.** A fence ends only the wait. A gang that may have succeeded is now held until its fenced servers return or are removed. See [the design](../a-restore-loses-nothing-that-a-server-knows.md), which says what is left.

**The test.** `tests/scheduler/core/test_late_tickets.py`, and `tests/end_to_end/test_the_runbooks_restore.py`.
