# Adapters resumed on other frozen weights

**How it showed.** An independent test of the frameworks found it by reading. A frozen layer that was drawn with no seed was another after a crash, or after a stop in the last step, and the job succeeded.

**The cause.** PEFT saves only the adapters, and only a replay compared weights. None follows those saves.

**The fix.** Every checkpoint holds the replay's samples of the frozen weights, and the next attempt refuses others by name. Whole checksums were rejected: they would fail each job that adds one padding token with no seed.

**The test.** `tests/gate/test_odd_saves.py`, `test_adapters_are_refused_on_other_frozen_weights`.
