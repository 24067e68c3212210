# After an outage, the planner waited seconds for news of the servers

Found in the timeline of a full site's cold start and storm. The planner was briefed and idle, and servers were up, but the first job was placed 11 and 7 s later.

After an outage most servers change twice, and the planner decides only once it has heard all that had changed. Its feed looked at 1,000 records in each slice, so as not to keep readers waiting, and a busy leader has about five slices a second.

For 30 s after a planner has taken over, a slice may now be as long as the other work between two, up to 15,000 records. The cost is slower answers in that time, while much changes.

`test_only_a_new_leader_takes_long_turns_on_a_busy_thread` in `tests/scheduler/planning/test_briefing.py`.
