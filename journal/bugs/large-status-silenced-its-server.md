# A large status silenced its server

**How it showed.** An independent test of the servers let 128 CPU jobs end with progress bars while their agent was away. Every replica hung
up on the new agent.

**The cause.** The texts of exits were bounded in letters and the frame in bytes, and the agent repeated the same status on each connection.

**The fix.** The agent cuts those texts until the status fits. Every task is still listed.

**The test.** `test_a_status_fits_whatever_its_tasks_printed` in `tests/agent/test_sound_jobs.py`.
