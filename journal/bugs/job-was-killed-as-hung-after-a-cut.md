# A job was killed as hung after a long cut

**How it showed.** An independent test of the leads cut a server off for 115 s. Its job was stopped 50 s after the cut had ended.

**The cause.** The job got only its usual limit, and TCP's next try was 100 s away.

**The fix.** If the agent's calls went unanswered, its tasks get as long again, up to TCP's longest pause of 120 s. A true hang in that time
is found so much later.

**The test.** `test_tcp_has_time_to_try_again_after_a_cut` in `tests/agent/test_false_alarms.py`.
