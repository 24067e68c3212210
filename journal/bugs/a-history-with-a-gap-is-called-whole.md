# A history with a gap was called whole

**How it showed.** An independent test of the operator's tools gave up some records. A backup then said nothing of them, and `give-up-history` said that the history was whole.

**The cause.** Both looked only at the records that are still wanted.

**The fix.** Both now say that records were given up.

**The test.** `tests/scheduler/history/test_gaps.py`.
