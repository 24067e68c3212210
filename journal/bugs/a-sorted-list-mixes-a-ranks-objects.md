# A list that the load sorts mixed up a rank's objects

**How it showed.** A known issue. Each rank had its own order of shards, which the load sorted into the first rank's. Each shard then got another's number.

**The cause.** Objects were found again by their positions, which the load had changed.

**The fix.** Before the load, each object is noted under a checksum of its plain values, if no other has the same. That name counts most in [one matching](../one-matching-for-ranks.md).

**The tests.** `test_a_rank_gets_back_its_own_order_of_a_list_that_the_load_sorts` in `tests/gate/test_by_rank.py`, and the cases "in an order ...".
