# `drain` called a server idle while a forgotten job ran there

**How it showed.** After a restore, `hocket drain` said that a server was idle, and `hocket servers` then hid its job too. An
independent tester of the operator's tools found it.

**The cause.** Both looked only at the tasks that the log knows.

**The fix.** `drain` counts orphans, and says so if the agent has not been heard since the restore. `servers` shows both remarks.

**The test.** `test_a_drain_tells_of_the_jobs_that_a_restore_forgot` in `tests/scheduler/core/test_restores.py`.
