# A latest start did not count what delays a launch

**Found by** reading the promises. The stream's seed 7100024 showed the second half, as "a launch counts as late for no reason": a part had waited 2.7 s for another part's borrower.

**How it showed.** A job began after the latest start that was shown. Either hooks took their time, for it and for each job that was backfilled before it. Or a set's part was on standby while another pool's borrower had its grace: 10 minutes late in a test.

**Cause.** The planner counted each time limit from the placement, and took a placement for a start.

**Fix.**

- An agent says how long its health check, epilog and prolog may take together (`Machine.hooks_s`). Each limit counts from the placement plus the pool's longest, and a promise leaves as much for the first job, as it does for an eviction. A launch that is dated later uses that time up, so the end that was counted on does not move.
- A set that starts notes in each part when its last borrower will be gone (`Backoff.set_ready_s`). Until it has begun, its limits count from then. The referee excuses a late launch only for such a part.
- A set that waits in several queues was shown the latest start of the one that it was in, and missed it if another pool was busy. It is now shown none. To promise it one, every queue would have to hold servers for the latest of their times, which idles them.

**Not chosen.** Telling the planner of each launch would have been exact, and have doubled its news.

**Cost.** With hooks, a job that began at once is still counted on that much later. An agent of 0.5 says nothing, so its hooks still come on top. A set's part does not count another pool's hooks.

**Tests.** `tests/scheduler/queueing/test_latest_starts_that_are_shown.py`.
