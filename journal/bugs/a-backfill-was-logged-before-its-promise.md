# A backfill was logged before the promise that allowed it

**How it showed.** An independent test of the core read it in the code, and a test then showed it. A round promised a wide job a start in 13 hours, and backfilled a job of 10. The leader died between the two decisions, and the next promised a start in 22 hours.

**The cause.** All of a round's starts went before its standings. The new planner counted the backfill as a running job, and added the maximum delay again.

**What failed.** Logging all standings first. A promise also counts the starts that were decided before it, so in the log it was then later than limits gave, and the referee said so in 15 of 15 seeds.

**The fix.** Standings and starts are logged in the order in which they were decided.

**The cost.** A standing that changes again within its round is logged twice.

**The test.** `test_a_leader_that_dies_within_a_round_spends_the_maximum_delay_once` in `tests/scheduler/queueing/test_latest_start.py`.
