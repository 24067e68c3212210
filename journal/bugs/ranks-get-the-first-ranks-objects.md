# Every rank resumed with the first rank's list of objects

**How it showed.** A known issue. A callback saved a list of shards that differ by rank, and all ranks went on with the first's.

**The cause.** A list was once refilled with copies, which cut a loader off from its source. The cure for that left out every container that holds an object.

**The fix.** A value is split into its outline and its objects. The outline is restored around the objects that the script has made, and then their attributes are. Copies are used only if the rank came back with the first's, and had other kinds or numbers of objects. An attribute that the hooks do not name is restored only if it came back as the first rank's, so that a process's id or a temporary path stays the new attempt's. Large data that the check watches is not copied. If copies are needed and cannot be made, the log says so.

A list that [only picks among objects](ranks-get-the-first-ranks-pick.md) came later.

**The test.** `tests/gate/test_by_rank.py`.
