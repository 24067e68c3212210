# A shim that was paused before its first word had no limit

**Found by** the test of a paused shim, which hung once on a busy machine.

**Cause.** A shim starts its task, and then tells the agent. If the task paused it in between, the agent waited for that word for ever, and so never began to watch the time limit.

**Fix.** The agent wakes a shim that has processes and has not spoken, every 5 s.

**Test.** `test_also_if_it_was_paused_at_the_worst_moment` pauses it just there.
