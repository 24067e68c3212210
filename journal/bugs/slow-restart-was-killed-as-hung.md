# A restart with slow loops was killed as hung

**How it showed.** An independent test of the servers ran loops of a minute, which passed in the first attempt and counted as a hang in the
second.

**The cause.** To leave out the start-up, the watch dropped the pause before the tenth loop, which is an ordinary one.

**The fix.** Only the pause before the first sign of progress is left out.

**The test.** `test_a_restart_s_slow_loops_set_its_limit` in `tests/agent/test_sound_jobs.py`.
