# A growing training used up a CPU job's restarts

**How it showed.** An independent test of the servers let a training fill its share. The CPU job was killed three times on that server, and
failed.

**The cause.** Any lack of memory counted as the job's own failure.

**The fix.** A CPU job that borrows, and is killed within its limit in a pool of trainings, runs again with no restart used. It backs off,
and avoids that server.

**The test.** `tests/scheduler/core/test_crowding.py`.
