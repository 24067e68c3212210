# A pick from a list that `keep` restores is no longer in it (open)

**How it shows.** An independent test of the fixes named a list in `keep`, and had the hooks save which member was current. The replay failed. One rank is enough.
Where results are not compared, the job would train on with an object that is outside the list.

**The cause.** `keep` fills the list with copies, after the load has picked.

**What was tried.** The list was restored first, and its members were offered to the [matching](../one-matching-for-ranks.md) as lasting objects. The test still failed,
since a resumed epoch restores the list twice more, to repeat its order. That was undone. Filling the members in place was weighed and not built: it would cut the links among them.

**The test.** `test_a_pick_from_a_list_that_is_kept_is_still_in_it` in `tests/gate/test_picks_from_pools.py` is expected to fail.
