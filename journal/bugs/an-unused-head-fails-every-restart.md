# A LoRA classifier failed every restart

**How it showed.** An independent test of the fixes crashed a stock one, whose head is drawn with no seed.

**The cause.** [The check of frozen weights](adapters-resume-on-other-frozen-weights.md) counted the original that PEFT keeps of a layer whose copy it trains.

**The fix.** Both that check and the replay leave such originals out. For those models a record of release 0.3 has no weights compared.

**The test.** `tests/gate/test_odd_saves.py`, `test_the_unused_original_of_a_head_that_is_trained_may_differ`.
