# A failed draft barred every later copy

**Found by** a review of `--after-save`. After the Lightning callback's save had raised, a crash copied nothing, not even Lightning's own later checkpoints.

**Cause.** Every save that raised counted as having spoiled the files.

**Fix.** That callback writes a draft and renames it, so its error leaves the record as it was. The Trainer writes in place, so its error still counts, until its own next checkpoint.

**Cost.** Half a draft may be copied too, under its own name.

**Tests.** `test_under_lightning_a_save_that_raises_leaves_the_last_fit_to_be_copied`.
