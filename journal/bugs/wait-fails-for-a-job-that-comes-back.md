# `hocket wait` failed for a job that a restore brought back

**How it showed.** It exited with 1 before the job's server had reported, and the job then succeeded. An independent test of the operator's tools found it.

**The cause.** A number that the restore had skipped got the final answer `not_found`.

**The fix.** It gets `unavailable` while any server is awaited, so clients ask again. The cost is that a mistyped number waits too.

**The test.** `test_a_number_that_may_come_back_is_not_yet_called_unknown` in `tests/scheduler/core/test_late_tickets.py`.
