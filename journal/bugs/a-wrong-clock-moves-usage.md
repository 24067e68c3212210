# A clock that was wrong for seconds moved usage for good

**How it showed.** With one replica, or one of three down, the last hour's usage lacked a job that had run in it, long after the clock was
right again. An independent test of the core found it.

**The cause.** A reading was stored under the wrong date, and readings were ordered by date alone. The earlier fix, the median of the
replicas' clocks, needs three of them.

**The fix.** Only the longest row of readings whose dates rise with their serials counts. That also mends what 0.3 stored. Refusing a
reading that is dated before the last would not do: after a clock that was years ahead, none would be taken for years. A clock that stays
wrong for longer than its error still dates that time's usage, as it dates its jobs.

**The test.** `test_a_clock_that_was_wrong_for_a_while_moves_no_usage` in `tests/scheduler/history/test_in_the_state.py`.
