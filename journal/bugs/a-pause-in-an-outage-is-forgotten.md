# A pause that met an outage was forgotten, and a later one was ended as a hang

**Found by** an independent test of timing, with `--restart-if-hung`.

**Cause.** One date served two ends: it was put off for time that must not count towards a stall, and the pause was measured from it. And an agent with no scheduler did not look at all.

**Fix.** Looking and judging are apart (`agent/telemetry/stalls.py`). An agent always looks, and judges only while it is connected. If the agent itself was away, it takes the longest loop that the gate has recorded.

Learning the whole gap would have been simpler. But after an outage of an hour, no hang would have been noticed for four.

**Cost.** A pause that a network cut caused is now learned too, which delays later verdicts for that attempt. Without a gate, the part of a pause in which no agent ran is still not learned.

**Tests.** `test_a_pause_is_learned_whole_while_the_scheduler_is_away` and the next, in `tests/agent/telemetry/test_stalls.py`.
