# A success was lost during the health check after it

**How it showed.** An independent test of the servers switched a server off during that check. Its finished job ran again.

**The cause.** The agent held back every exit until the check had ended.

**The fix.** A task that ended well by itself is reported at once. The agent still starts nothing on its slots before the check has passed,
and a launch that waits there is withdrawn if it fails.

**The test.** `test_a_success_is_told_at_once_and_its_slots_wait_for_the_check` in `tests/agent/test_sound_jobs.py`.
