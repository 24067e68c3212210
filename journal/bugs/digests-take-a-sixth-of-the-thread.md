# Digests took a sixth of the thread

**Who found it.** A run of release 0.5 at 100,000 servers.

**How it showed.** They were 14 to 17% of a replica's profile in every scene in bulk. Any change to a job of 16,384 servers cost 35 to 65 ms in one step.

**The cause.** Each replaced record was encoded four times and hashed twice, and a wide job was one record.

**The fix.** Each record's hash is kept, and a wide job is hashed by its pages of rows. [The design's page](../bookkeeping-at-peak.md) has the figures.

**The cost.** One number for each record, about 25 MB on the largest site by a sum. A record that changes in place, and is then replaced with the damage gone, is no longer noticed.

**The tests.** `tests/scheduler/core/test_digest.py`.
