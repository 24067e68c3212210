# A job that sorts its servers by name splits its segments (partly open)

**How it shows.** Its segments span racks whose names interleave, as `n9` and `n10` make them. It was among the known issues.

**The cause.** Segments are whole only in the order that the job is given.

**The fix.** If the planner's choice would split, it walks the idle servers by name, ends each segment as early as it can, and places the job among those.
No choice helps a job that needs all of `n8 n9`, `n10 n11` and `n1 n2`, as the first test did. [Refusing such a job](../planning-on-pods.md) was rejected, since a script
that sorts only to pick a master looks the same. Servers that are freed by stops, and the stand-in's, are not chosen so.

**The test.** That of a job that sorts, in `tests/planner/test_segments.py`, compares with a search of every choice.
