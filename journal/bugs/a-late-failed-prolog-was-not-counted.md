# A withdrawn attempt's failed prolog was not counted as a round

**How it showed.** A second reader found that a test of 0.5 had been dropped. Once it was put back, it failed.

**The cause.** A new round was told by the time of its attempt's placement, which the log has only for the latest attempt.

**The fix.** The count also keeps the attempt that began the round. A later attempt of that job is a new round, however late its failure comes.

**The test.** `test_one_attempt_that_fails_on_one_server_after_another_counts_once` in `tests/scheduler/core/test_hooks.py`.
