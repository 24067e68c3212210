# A stop displaced one of the Trainer's checkpoints

**How it showed.** In an independent test of the frameworks, an average of the last three checkpoints differed after a stop.

**The cause.** A stop's checkpoint counted against `save_total_limit`.

**The fix.** It is marked like an advised one: it is outside the limit, and goes at the next save.

**The test.** `test_a_stop_displaces_none_of_the_trainer_s_checkpoints` in `tests/gate/test_harmless_library.py`.
