# A restarted agent kept a success as lost

**How it showed.** An agent was restarted between a job's exit and the answer. A restore then showed that success as failed. An independent test of the operator's tools found it.

**The cause.** The agent took a task that its first orders lacked for one that the log had given up, and kept that guess in place of the exit.

**The fix.** It keeps the exit, marked as unconfirmed. After a restore such a job is held while a later attempt may exist, and then gets its end.

**The test.** `test_a_success_that_the_log_took_for_lost_is_kept_as_unconfirmed` in `tests/agent/core/test_after_a_restore.py`, and `tests/scheduler/core/test_overruled_ends.py`.
