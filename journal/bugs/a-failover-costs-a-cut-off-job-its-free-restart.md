# A failover during a cut costs a lone job its free restart (open)

**How it shows.** A review of the known issues listed it. A job of one server crashes while that server is cut off from the site. If the leader changes meanwhile, the crash counts as the job's own.

**The cause.** To the agent, a cut looks like the loss of every replica's machine. It tells them apart only by the epoch.

**The fix.** None was built. The log knows its outages, so the agent's orders could name the epoch of the last one, and a cut would count unless that is new. A cut of under 23 s would still not count, since it may have parted the server only from the scheduler.

**The test.** `test_a_lone_server_can_tell_a_failover_during_its_cut_from_an_outage` in `tests/scheduler/core/test_cut_off_servers.py` is expected to fail.
