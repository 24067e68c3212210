# A gang that a restore forgot kept its servers after it had lost one

**How it showed.** Its other tasks waited until somebody cancelled it. It was among the known issues.

**The cause.** Only a job in the state could lose a task.

**The fix.** If a server reports such a task as lost, or is fenced after reporting it as running, that attempt is spared no longer.
That is the evidence that ends any other job. The first fix went by the job alone, so it could not trust a loss in a server's first report,
which may be of an earlier attempt. Agents now tell the attempt of each task that they hold.

**What stays.** A server that dies before it has reported, and never comes back, proves nothing: its task may have finished, while the first one still
writes the results. The log that knew was forgotten, and the only other record is on that server.

**The test.** `tests/scheduler/core/test_forgotten_gangs.py`, of which one case is expected to fail.
