# A replica that could not digest its state answered on

**How it showed.** An independent test of the operator's tools flipped the top bit of a letter of a job's key, in the leader's memory. Eight
digests later it still led, and the key made a second job.

**The cause.** A state that could not be read back was only kept out of snapshots. It was never compared.

**The fix.** Such a replica has diverged, and reloads. If its fresh state cannot be read back either, it compares a fixed digest. So it stays out
if the others are sound, and all serve on if the log is at fault. Keeping all out would make any such bug a lasting outage.

**The cost.** If the log is at fault, each replica reloads once.

**The tests.** `tests/scheduler/replication/test_comparison.py`, with "job that cannot be read back".
