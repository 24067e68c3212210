# A training cut short the save of a CPU job

**How it showed.** A stoppable CPU job got its grace of 10 s and not its save limit of 300, and began again at step 0. An
independent test of the running system found it.

**The cause.** It was ended like a job that cannot save. The calendar did the same to a stoppable job on loan.

**The fix.** `transitions.evict` orders a stop for a checkpoint if the job is stoppable. The training waits for nothing, so the
two may now share the server for the save limit.

**The test.** `test_a_stoppable_job_has_its_save_limit` in `tests/scheduler/core/test_evictions.py`.

**What that broke.** A second test found that a job whose forced save failed lost its work but got no new time limit, and so failed
later. It gets one again: `test_a_job_that_could_not_decline_gets_a_new_limit_unless_it_saved`.
