# On a busy machine a cold start misses the fault run's deadline (open)

**How it showed.** At a load above 110 on 32 cores, cold starts took 35 to 47 s, where 30 are allowed. In our own run no job ran
for 16 to 35 s after a bad disk, where 15 are. Nothing was lost. An independent check of the promises found it.

**The cause.** At a cold start one verified disk is copied over the others, so that no member votes from an old one. That took 14
to 30 s of those.

**The fix.** [A third less work, begun sooner](../cold-start.md). The time still grows with the store, since all of it is checked before it serves.

**The test.** `tests/store/test_cold_start.py` shows the cause, and is expected to fail. Only a starved fault run shows the missed
deadline itself.
