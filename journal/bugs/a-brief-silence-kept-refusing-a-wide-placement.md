# One briefly silent server after another had a wide placement refused

**How it showed.** In a run at full size, 23 placements in a row were refused, each for a server that had fallen silent during the planner's round.

**The cause.** Every server had to be usable at the instant of the placement. Among 16,000 on an overloaded site, one seldom was not silent.

**The fix.** A gang is refused for that only once in a row. Its next placement may have servers that have been silent for up to 10 s and have no other fault. It waits there on standby, and is withdrawn as usual if one stays silent.

Accepting the first placement too would hold a small job for 15 s on a dead server, where another round takes milliseconds.

**What stays.** The start still needs one moment at which all its servers are ready.

**The tests.** `test_a_wide_job_is_placed_while_its_servers_take_turns_to_be_silent_for_a_moment` and the next, in `tests/scheduler/core/test_wide_jobs.py`.
