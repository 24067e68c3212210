# `save_last` overwrote the recipe's checkpoint

**How it showed.** In an independent test of the frameworks, a restart succeeded with other weights.

**The cause.** Two callbacks wrote one file, and Lightning's own lacks the generators.

**The fix.** That pair is refused at the start.

**The test.** `test_no_other_callback_may_write_the_checkpoint` in `tests/gate/test_harmless_library.py`.
