# A rank's pick spoilt the first rank's pool

**How it showed.** One rank's task was from a list of easy ones, and another's from a list of hard ones. After a stop the job succeeded with other weights.
So did one whose task was from the list of its current stage. An independent test of the fixes found both. 0.3 resumed them exactly.

**The cause.** [A fix](a-pick-spoils-its-reloaded-pool.md) went through a pick's objects again after the pools. Where it could not pick again,
this rank's attributes went onto the member that the load had picked for the first rank.

**The fix.** A resume puts each object right only once. It also picks again if the load has picked from another pool.

**Later.** That left picks among single attributes, and from a pool within a pick. Pools have since given way to [one matching](../one-matching-for-ranks.md), which mends both.

The tests are in `tests/gate/test_picks_from_pools.py`.
