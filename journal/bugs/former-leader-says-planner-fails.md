# A former leader said for good that best-fit stood in

**How it showed.** An independent tester of the queue handed over the lead while the leader's planner was loading. That replica's
`hocket_planner_failing` stayed at 1, so the alert would never have cleared.

**The cause.** Only the briefing of a planner set the flag, and a follower briefs none.

**The fix.** It is cleared whenever the briefing is out of date. That costs nothing.

**The test.** `test_a_replica_that_has_lost_the_lead_does_not_say_that_best_fit_stands_in`, in `tests/scheduler/planning/test_loading.py`.
