# An eviction made a job unable to resume

**Found by:** an independent test of stops.

**How it showed:** A Lightning borrower kept a list that each epoch clears. Evicted within an epoch, it saved a marked checkpoint in place of its sound one. The next attempt refused that, and the job failed. Killed with no save, it would have gone on. Under the Trainer, marked periodic saves also pushed the last sound one out of `save_total_limit`.

**Cause:** A marked checkpoint was meant for a person to judge, but every attempt found it first.

**Fix:** An attempt that Hocket starts by itself passes over its own job's marked checkpoints, and says so. Another job still refuses one by name. The first version went by the attempt's number alone, and an independent test showed that a restart then destroyed what the first attempt had refused. Lightning's goes beside `path`, and the Trainer's is skipped by `last_checkpoint`. The sound one is set aside where `save_total_limit` would delete it, and a marked save never replaces a sound one of the same step.

Falling back inside Lightning's load was weighed and dropped. The script has by then seen that `path` exists, and may have skipped loading its pretrained weights.

A finished training's marked checkpoint was [mended later](a-finished-training-could-not-run-again.md).

**Cost:** A job with no sound checkpoint starts again from nothing, where it used to fail. The disk holds one more checkpoint meanwhile.

**Test:** `tests/gate/test_marked_checkpoints.py`.
