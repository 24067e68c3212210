# A success was lost during the health check after it

**How it showed.** An independent test of the servers switched a server off during that check. Its finished job ran again.

**The cause.** The agent held back every exit until the check had ended.

**The fix.** The agent tells the log of a success at once, and the task keeps its slots. If the server is then fenced or rebooted, that
success is its exit.

**What was tried or ruled out.** The first fix reported the exit itself at once, and held the slots only in the agent. An independent test
of it found two new bugs: the next job was placed during the check and died with the server, and a task that only served steps no longer
showed that its server was broken.

**The test.** `test_a_success_keeps_its_slots_for_the_check_and_outlives_its_server` and the next in `tests/agent/test_sound_jobs.py`.
