# A released job ran again after a second restore, if its server had been fenced

**How it showed.** The same backup was restored twice, and the servers had new addresses, so they had to be fenced. A job that had
been released and had run on them could be released again. An independent tester of [an earlier
fix](restore-lets-a-used-machine-in.md) found it.

**The cause.** An agent says which released jobs it has run. That was read only at a server's first registration after a restore,
and a fence counted as that.

**The fix.** It is read at every registration.

**The test.** `test_a_server_that_was_fenced_meanwhile_still_tells_of_a_release` in `tests/scheduler/core/test_restores.py`.
