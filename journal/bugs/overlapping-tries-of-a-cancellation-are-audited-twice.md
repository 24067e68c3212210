# Overlapping tries of a cancellation were audited twice

**Who found it.** A reading of the code, while cancellations were made to go in bulk.

**How it showed.** Only in a test. Two tries of an operator's request both found the job uncancelled, and each left a line in the audit log.

**The cause.** Only a change with an answer was remembered for its retries, and a plain cancellation has none.

**The fix.** Every audited change is remembered. It costs one of the 10,000 answers that are kept for operators.

**The test.** `test_two_tries_of_a_cancellation_that_are_under_way_at_once_leave_one_line` in `tests/scheduler/history/test_audit.py`.
