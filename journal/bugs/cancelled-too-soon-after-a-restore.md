# Just after a restore, a job could be shown as cancelled while it ran

**How it showed.** A cancellation took effect before the agent of a server that the backup lacks had had time to call.
An independent tester of the operator's tools suspected it.

**The cause.** Only releases waited for such agents. And they did not if they came before the log's entry for the restore.

**The fix.** The cancellation of a job that is from the backup, or that the restore holds, waits as well, and both wait for that
entry. It costs up to 6 s after a restore, in which the client tries again.

**The test.** `test_so_does_a_cancellation_of_a_job_that_may_have_run` in `tests/scheduler/test_restored_replicas.py`.
