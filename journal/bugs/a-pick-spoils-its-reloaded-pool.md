# A rank's pick spoilt the pool that the load had made anew (partly open)

**How it showed.** An independent test of the fixes saved a list of tasks, and the index of the current one, which differs by rank. The job succeeded with other weights.

**The cause.** The load picks by the first rank's index, and that object then got the attributes of this rank's pick.

**The fix.** A save notes where else each such object is. If it comes back at another place in that list, the resume is refused by name. It does not yet resume exactly: its attributes would have to be saved under the pool's name.

**The test.** `test_and_its_own_pick_from_a_pool_that_the_load_makes_anew` in `tests/gate/test_by_rank.py`.
