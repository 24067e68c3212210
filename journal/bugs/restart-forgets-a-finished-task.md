# After an agent's restart, a restore still killed a finishing gang

**How it showed.** As [before](restore-kills-a-finishing-gang.md), but the agent of the finished task was restarted before the
restore. An independent tester of that fix found it.

**The cause.** The agent had such exits only in memory.

**The fix.** It keeps each in the task's log folder, and reads the last 16 when it starts. If that disk is lost as well, nothing shows
that the task ended well, and the job fails.

**The test.** `tests/agent/executor/test_finished.py`.
