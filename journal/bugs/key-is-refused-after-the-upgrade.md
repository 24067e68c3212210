# A batch script's key of 0.3 was refused after the upgrade

**How it showed.** An independent reading of the changes found it. A script that 0.3's client had submitted was sent again with its key, by today's client, and was refused.

**The cause.** [A script's grace is now 30 s](script-gets-a-short-grace.md). The client puts that in the spec, which no longer equalled the one that the key made.
For seven scripts with the common options, that was the only difference between the two clients' specs.

**The fix.** A script with today's usual grace is the same job as one with 10 s. So is one that was first sent with `--grace 10`, since the specs are equal.
Neither answer changes the state, so old entries replay as they did.

**The test.** `tests/scheduler/core/test_keys_of_0_3.py`.
