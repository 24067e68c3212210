# A stop rounded the optimizer's state

**How it showed.** An independent test of the frameworks trained weights in bfloat16 with Adafactor.

**The cause.** PyTorch casts state to its weight's type as it loads.

**The fix.** If any state had a type of its own at the save, both callbacks put the saved tensors back. Doing so always would break a job whose owner has changed its precision.

**The test.** `tests/gate/test_exact_resumes.py`, `test_the_trainer_s_optimizer_keeps_its_precision` and the next.
