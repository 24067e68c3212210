# Agents that moved between relays held up a wide start

**Found by** the timeline of a wide restart, soon after a cold start. A job of 4,096 servers was refused three times, since "a server is not usable". It then stood by for 9 s with nearly all its tasks ready.

**Cause.** An agent that went back to its first relay hung up before it called. Its server was silent for a moment, and about 50 did so each second. A wide job needs all its servers heard at once, twice. Any relay's restart starts such a trickle.

**Fix.** The agent leaves its old connection open and mute for 2 s. By then the log has it at the new relay, so the old one's hang-up changes nothing.

**Cost.** An agent that dies in mid-move is found silent 2 s later, which is still sooner than one that stays.

**Test.** `test_it_hangs_up_where_it_was_only_after_the_log_has_had_time_to_follow_its_move`. The same scene then took 5.0 s and not 14.5, in single runs on a crowded machine. At full size no placement was refused amid such moves.
