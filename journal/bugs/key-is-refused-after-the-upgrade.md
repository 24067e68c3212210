# A batch script's key of 0.3 is refused after the upgrade (open)

**How it shows.** An independent reading of the changes found it. A script that 0.3's client had submitted was sent again with its key, by today's client, and was refused.

**The cause.** [A script's grace is now 30 s](script-gets-a-short-grace.md). The client puts that in the spec, which no longer equals the one that the key made.

**The fix.** None. Nothing runs twice, and the changelog says to find the job with `hocket jobs --key KEY`.

**The test.** `tests/scheduler/core/test_keys_of_0_3.py`, as an expected failure.
