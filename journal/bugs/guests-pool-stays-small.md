# A guest's pool kept the size of a small node that had left

**How it showed.** A job waited for ever beside an idle server that had room for it. An independent test of guests under a real Slurm found it.

**The cause.** The size was set only as a server was added, and servers of ended allocations counted.

**The fix.** A steward works out each pool from the claims of allocations that have not ended, as it starts and whenever it has added or dropped a server. After a change it looks again, in case it met another steward's. It sets a pool only if that least has changed, so the owner's own setting stands until then. Doing so in every round would have listed all servers every 2 s.

**The test.** `test_a_pool_follows_the_least_of_the_nodes_that_have_not_ended` in `tests/guest/test_steward.py`.
