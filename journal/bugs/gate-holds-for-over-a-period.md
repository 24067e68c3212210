# A gate held a loop for 1.3 periods

**How it showed.** An independent test of timing ran a short loop after a slow one.

**The cause.** The gate kept to a turn that it had given up, though the job had come in time for it.

**The fix.** It takes that turn back if the hold would be longer than a period.

**The test.** `tests/gate/test_budget.py`, `test_a_short_loop_after_a_slow_one_is_held_for_a_period_at_most`.
