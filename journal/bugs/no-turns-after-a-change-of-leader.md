# Jobs that the stand-in had started got no turns under the next leader

**How it showed.** An independent tester of the queue suspected it. Two jobs on one link were started
[while the planner loaded](no-start-while-the-planner-loads.md), the leader changed, and neither was given turns.

**The cause.** A planner adopts running jobs as they are. Only the old leader's memory said that these had never been timed.

**The fix.** The log says so (`Decided.while_loading` and `Job.untimed`, which are new), and each briefing has such jobs timed,
until they have had a new plan. The cost is that one which needs no turns is looked at again by each new planner.

**The test.** `test_so_do_they_under_the_next_leader`, in `tests/scheduler/planning/test_loading.py`.
