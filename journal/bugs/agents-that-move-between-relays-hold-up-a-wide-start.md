# Agents that moved between relays held up a wide start

**Found by** the timeline of a wide restart, soon after a cold start. A job of 4,096 servers was refused three times, since "a server is not usable". It then stood by for 9 s with nearly all its tasks ready.

**Cause.** An agent that went back to its first relay hung up before it called. Its server was silent for a moment, and about 50 did so each second. A wide job needs all its servers heard at once, twice. Any relay's restart starts such a trickle.

**Fix.** The agent leaves its old connection open and mute, until that times out after 4 to 6 s. By then the log has it at the new relay, so the old one's hang-up changes nothing.

The first try waited 2 s. Amid the exits of 16,384 tasks the log took longer than that to follow about 25 moves, and the job was again refused three times.

**Cost.** An agent that dies in mid-move is found silent as late as one that stays, and no longer at once.

**Test.** `test_it_hangs_up_where_it_was_only_after_the_log_has_had_time_to_follow_its_move`. The same scene then took 5.0 s and not 14.5, in single runs on a crowded machine.
