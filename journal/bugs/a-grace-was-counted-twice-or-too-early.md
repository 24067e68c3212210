# A grace was counted twice, or from too early

**Found by** an independent test of loans, and by a fault run on a busy machine.

A borrower that was evicted during its last copy got a second grace for what its script had left. And a process with a grace of 1 s was killed before its handler ran.

**Cause.** After the copy the shim put back the deadline from before the order. And the grace included the shim's own work of freezing the job.

**Fix.** `Waiting` keeps the end of the first order's grace, and does not count freezing, tracing or draining.

**Cost.** An end takes longer by that work. The watchdog still kills a job whose shim is stuck in it past the deadline, so a grace of 1 s can still be lost if the work takes over 2 s.

**Tests.** `tests/agent/shim/test_waiting.py`, on a made-up clock. The fault run's case was not repeated.
