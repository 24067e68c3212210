# A job that crashed quickly after a cut was blamed

**How it showed.** A gang gave up on a cut-off peer after 1 s, and failed for good. With 10 s it ran again. An independent test of
the running system found it.

**The cause.** A silence counted only if it had been noticed before the crash was heard, and that takes 4 to 7 s.

**The fix.** If a shim could not reach that server, its silence may begin up to 15 s later.

**The test.** `test_a_cut_may_be_noticed_after_the_crash_that_it_caused` in `tests/scheduler/core/test_dead_time.py`.
