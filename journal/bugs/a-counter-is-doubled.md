# A `Counter` was doubled at each resume

**How it showed.** An independent test of the fixes saved one that differed by rank. 0.3 had at least the first rank's right.

**The cause.** Two dictionaries were merged with `update`, which in a `Counter` adds.

**The fix.** Each key is assigned.

**The test.** The case "a counter" in `tests/gate/test_by_rank.py`.
