# Best-fit, standing in after a restart, gave away rooms and shares

**How it showed.** An independent tester of the queue restarted a replica whose planner was [slow to load](no-start-while-the-planner-loads.md).

- Two jobs had been stopped for an urgent one. The server that was already empty went to a job of a lower priority, for
  five days, while `why` still said that it was kept.
- Under fair share a heavy user's backlog got every server, ahead of another user's only job.
- A job spent all its restarts on the server where it had failed, beside an idle one.

**The cause.** The stand-in was made for a planner that keeps dying, and kept only latest starts. It had since come to
run after any slow start, and what it starts stays.

**The fix.** It uses the planner's own `Rooms` and `FairShare`. It and all the baseline policies keep a job off the servers that
it avoids. The cost is that a fault in those two classes would now stop the stand-in as well.

**The tests.** `tests/scheduler/queueing/test_stand_in.py`. The random streams now hold the stand-in to the maximum wait too.
The one stream that caught the planted [deadlock between pools](quota-deadlock-between-pools.md) did so only through the old stand-in's
order. A stream with tight quotas now catches that bug in most seeds.
