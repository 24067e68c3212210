# A script that gathered its state was spoilt (partly open)

**How it showed.** An independent test of the fixes loaded each rank's own dictionary of meters in sorted order, and they were mixed up. A reference to a list's last
dictionary was also cut from it. 0.3 resumed both exactly.

**The cause.** Objects were paired by position, and an attribute was written even if it was already right.

**The fix.** Objects that have the saved plain values in another order are paired by those. What is right is not written.

**Still open.** No fix was tried for these, which are expected failures in `tests/gate/test_unseen_state.py`:

- A load sums all ranks' into an object that only the first makes. The first is set back to its share, and the others cannot be. 0.3 was exact. A load that [deals records out anew](records-dealt-out-anew-are-mixed.md) fares alike.
- Lists, dictionaries and tensors are values, so a reference to one within another is not followed.
- An object within one that is saved whole is not entered, and stays the first rank's.

A process's id in a saved dictionary is the last attempt's. Since [one matching](../one-matching-for-ranks.md) that holds [beside a lock too](a-pid-beside-a-lock-comes-back-stale.md).

**The tests.** The cases "gathered, ..." in `tests/gate/test_by_rank.py`.
