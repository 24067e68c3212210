# A guest's replica stayed on a node that had died

It was found by reading, and listed as a known issue. In an allocation with `--no-kill`, a dead node's jobs waited for the allocation's end. So did its replica, and a second death stopped the site.

**The cause.** The steward asked the landlord only about whole allocations.

**The fix.** It also asks which nodes its own job still has. A node is lost once Slurm has dropped it and its lock in the site folder is free, since Slurm has no `COMPLETING` for one node. Its server is fenced. If it had a replica, the steward claims a new term for its own allocation. Each keeper kills its replica before it answers for that term, and the term begins only when every earlier host has answered or is lost. So no disk has two users.

**The cost.** One `squeue` every 30 s for each allocation, and the outage of a takeover. Nothing changes if the first node is lost, or under another landlord.

**The tests.** `test_a_replica_moves_only_once_nothing_else_can_have_its_disk` in `tests/guest/test_steward.py`, and under a real Slurm `test_a_node_that_slurm_takes_away_is_fenced_and_its_replica_moves` in `tests/guest/test_under_slurm.py`.
