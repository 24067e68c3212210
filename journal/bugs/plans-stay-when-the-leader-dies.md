# Jobs kept their plans if the leader died just as a link was slowed, or timing was switched on

**How it showed.** It was among the known issues.

**The cause.** A new planner adopts jobs as they are, and nothing said that a change was unanswered.

**The fix.** The state keeps the last 256 such changes until a planner that has seen them ends its work with a decision. A new one is told of them again.

**The test.** `test_jobs_are_planned_again_though_the_leader_dies_just_as` in `tests/scheduler/queueing/test_learned_loops.py`.
