# A reference model resumed with another head

**How it showed.** An independent reading of the fixes suspected it. A loss that also runs the model under `disable_adapter`, with a head that has no seed, resumed without a word.

**The cause.** [PEFT's originals](an-unused-head-fails-every-restart.md) were never compared.

**The fix.** A hook notes whether training has called an original, which is then compared like any frozen weight. One whose weights are only read directly is still left out.

**The test.** `test_but_not_one_that_is_used_with_the_adapter_disabled` in `tests/gate/test_odd_saves.py`.
