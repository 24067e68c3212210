# An outage after a server had died counted against its job's time limit

**How it showed.** An independent review of the fixes suspected it. On the state machine, a job that had run for 1,000 s of 10,000 was left 4,010, and not 9,010.

**The cause.** The other servers' tasks grew older in the outage, which counted as running. Dead time was taken off only in uptime, which had stood still.

**The fix.** An attempt notes when it heard of its last four outages. Those after its server's death, or after its order to stop, are dropped at its end.
An outage during a save was never counted, since the shims tell how long they ran. One in which a server dies still counts, since nothing dates that death.

**The test.** `test_but_not_once_the_attempt_has_halted` in `tests/scheduler/core/test_time_in_an_outage.py`.
