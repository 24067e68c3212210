# A backup's replay of the log was compared with nothing

**How it showed.** A review of saved data found that bad memory, or a rule that is not deterministic, would give a wrong backup that passes every check.

**The cause.** Replicas compare their states, but a backup is made by a replay of its own, and the log holds no digest.

**The fix.** It replays twice and compares the digests, as a replica with no witness does. If they differ, only a plain copy of the store is saved, with an error. Asking the replicas was rejected, since a backup must also work while they are stopped.

**Its cost.** That part of a backup takes over twice as long. It was not measured on a full site.

**The test.** `test_a_replay_that_goes_wrong_once_makes_no_wrong_backup` in `tests/scheduler/test_backup.py`.
