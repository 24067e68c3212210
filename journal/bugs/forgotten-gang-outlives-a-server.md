# A gang that a restore forgot kept its servers after it had lost one

**How it showed.** Its other tasks waited until somebody cancelled it. It was among the known issues.

**The cause.** Only a job in the state could lose a task.

**The fix.** If a server has reported such a task as running, and is then fenced or reports it as lost, the job is spared no longer.
That is the evidence that ends any other job.

**Still open.** A server that dies before it has reported proves nothing: its task may have finished, while the first one still
writes the results. A lost task in its first report proves nothing either, since it may be of an earlier attempt.

**The test.** `tests/scheduler/core/test_forgotten_gangs.py`, of which one case is expected to fail.
