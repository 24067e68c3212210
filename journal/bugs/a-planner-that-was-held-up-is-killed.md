# A planner that was only held up was killed as hung

Found by reading the code, after a test of the system's limits had seen planners killed.

Its 20 s were by the clock. So they included a pause of its replica, with the answer unread, and the time that it had waited for a core. Both are left out now, the second up to 30 s. At first that had no bound, and an independent test found that a planner with a thousandth of a core was kept for hours.
One that is stopped, blocked or in a loop still has 20 s. A round that needs over 20 s of a core cannot be told from a loop, so the planner's own budgets must prevent that.

`tests/scheduler/planning/test_paused_planner.py`.
