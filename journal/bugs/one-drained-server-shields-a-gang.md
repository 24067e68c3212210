# One drained server shielded a gang from higher priorities

**How it showed.** A job of priority 5 waited without end for a stoppable gang of priority 0. One of the gang's servers was drained, or excluded by the urgent job.
An independent test of the running system found it.

**The cause.** A job could be stopped only if all its servers were usable, and of use to the claimant.

**The fix.** A higher priority also stops a job for a part of its servers. A job with a server that is known to be silent is still left alone, since it could not agree.
The planner cannot tell that of a drained server, so such a stop is proposed, and then called off. An independent test of the fix saw that cost the urgent job 17 s. It stays open.

**The test.** `tests/scheduler/queueing/test_stops_for_a_priority.py`.
