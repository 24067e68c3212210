# A shutdown during a proposed stop left the other servers only their grace

**How it showed.** In the outside check, one server of a job shut down while a stop was proposed. The rank on the other was killed 0.9 s into a save for which it had 5 s.

**The cause.** The shim that shuts down tells its peers at once, and they ended as after a cancellation. The scheduler's order to save came later, and changed no deadline.

**The fix.** A task that ends while a stop is proposed keeps the save limit, unless it is cancelled or shut down itself. That goes for a crash too. The shims'
roll carries the fact, so one shim that has heard of the stop is enough.

**The cost.** A trainer that waits for its lost peer keeps its server until the save limit.

**Ruled out, unbuilt.** The save limit after every shutdown or crash. Without a scheduler, each failure would then cost five minutes.

**The test.** `test_a_shutdown_in_a_proposed_stop_leaves_the_other_server_its_save_limit` in `tests/end_to_end/test_silent_peers.py`.
