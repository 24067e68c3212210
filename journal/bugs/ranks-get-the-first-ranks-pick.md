# Every rank resumed with the first rank's pick

**How it showed.** A known issue. A Lightning callback saved which of the script's shards its rank reads. Each rank resumed with the first's
shard, and gave that its own shard's attributes.

**The cause.** The objects that a load had put in a list were taken for this rank's own, made anew.

**The fix.** An object is *lasting* if the check before a stop knows it by a name, or if it is in another saved attribute that is as the script
made it. A list of such objects is saved with their names, and gets them back by those. That is done only if the load too has left nothing but
lasting objects, since a copy that it made may hold more. Going back to the objects from before the load would lose that, and any pick that
training has changed. A list of over 1,000 objects, or one that mixes lasting objects with others, is treated as before.

**The test.** `test_a_rank_gets_back_its_own_pick_among_lasting_objects` in `tests/gate/test_by_rank.py`.
