# An urgent job waited for another job's slow save

**Found by** an independent test of the queue, on real processes.

**How it showed.** Two small urgent jobs each stopped a job on one server. The second's victim saved at once. The first took those slots, and the second waited for the first's victim.

**Cause.** Rooms on one server were served in order, whoever had freed the slots. And the promise to the first job goes by whole servers, so the second could not have gone before it.

**Fix.** The planner remembers for whom each job is stopped. A job whose victims are still there leaves the free slots to one whose victims have gone (`Mover.freed_slots`). It does not if it has a higher priority, if its victim may still decline, or if that may be there past its latest start.

**Cost.** The earlier job waits for its own victim, where it could have started sooner. For whom a job was stopped is not in the log, so a new leader serves such rooms in order.

**Test.** `test_urgent_jobs_beside_a_slow_save.py`.
