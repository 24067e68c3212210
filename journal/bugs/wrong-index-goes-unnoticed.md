# A replica with a wrong index answered wrongly for good

**How it showed.** A known issue. With a wrong entry planted in the index of keys, or in a tenant's count, a simulated replica served on. One
that was alone did so with a record that had changed in place too, until a snapshot was due.

**The cause.** A digest covers only records. And hashing them anew only changed the next digest, which a lone replica compares with nothing.

**The fix.** After each new hashing a replica builds its indexes again from its records, and compares. If either differs it has diverged, and
reloads. Putting the indexes in the digest would have copied them every 5 s, and would help neither a lone replica nor three with the same bug.
A replay could bring such a bug's index back, so a snapshot is then written at once.

Sound states must pass. All did in 6,001 checks of 30 generated streams, and at random entries of the tests of the core and of upgrades.

**The cost.** With 140,000 jobs and 100,000 servers, 4.5 to 6.0 s of a core every 6 minutes, with pauses of up to 0.1 s at its start and 0.17 s
later. That is by `bench/run digest`, in three runs on an overloaded machine. A separate measurement showed 80 MiB more memory meanwhile.

**What stays.** Answers are wrong until the check. The order within an index is not compared, nor is the cache of bad cables.

**The tests.** `tests/scheduler/replication/test_comparison.py` and `tests/scheduler/core/test_index_check.py`.
