# An agent's restart blamed a job for its hardware

**How it showed.** An independent test of the servers restarted an agent during the check that follows a crash. The job failed for good.

**The cause.** Adopted exits did not wait for a check, so the scheduler judged them without one.

**The fix.** They wait for the new agent's first check.

**The test.** `test_a_failure_that_a_new_agent_finds_waits_for_the_check` in `tests/agent/test_sound_jobs.py`.
