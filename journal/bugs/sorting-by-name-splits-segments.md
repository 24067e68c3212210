# A job that sorts its servers by name splits its segments (open)

**How it shows.** Its segments span racks whose names interleave, as `n9` and `n10` make them. It was among the known issues.

**The cause.** Segments are whole only in the order that the job is given.

**The fix.** None was built. [Refusing such a job](../planning-on-pods.md) was rejected, since a script that sorts only to pick a master looks the same.

**The test.** `test_segments_are_whole_in_the_order_of_a_job_that_sorts_its_servers` in `tests/planner/test_segments.py` is expected to fail.
