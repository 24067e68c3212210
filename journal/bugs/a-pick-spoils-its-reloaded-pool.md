# A rank's pick spoilt the pool that the load had made anew

**How it showed.** An independent test of the fixes saved a list of tasks, and the index of the current one, which differs by rank. The job succeeded with other weights.

**The cause.** An object's attributes were saved under only the first of its names. The load picks by the first rank's index, so that name then
meant another object, which got the attributes of this rank's pick.

**A failed try.** The resume was refused if an object's names had moved. The same tester showed that this ended a sound job, which only tracked
the best of its losses, and that it missed a pool whose name sorts before the pick's. That check is gone.

**The fix.** An attribute whose objects are all among several in another is a pick from that *pool*. Their attributes are saved under both names,
and the pick with its numbers in the pool. A resume puts the pool right first. Then, if the load too has picked from it, it picks again by this rank's
numbers. If only the first rank's pick was in the pool, this rank gets a copy to fill. A save with such a pick goes through the attributes twice.
The pool is the larger over all ranks. When each rank judged alone, a list of tasks to do was the pool in one and the pick in another.

**Later.** That left picks among single attributes, and from a pool within a pick. Pools have since given way to [one matching](../one-matching-for-ranks.md), which mends both.
object, nothing shows which is the pick. A list that is only partly in a pool is not taken for a pick either. The refusal missed the first too, and no other fix was tried.

**The tests.** `test_and_its_own_pick_from_a_pool_that_the_load_makes_anew` in `tests/gate/test_by_rank.py`, and the test after it.
