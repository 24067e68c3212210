# The plain recipes skipped a validation

**How it showed.** An independent test of the known issues stopped the torchrun recipe in its last step, and the final model was never validated.

**The cause.** The checkpoint did not say whether the epoch's validation was due.

**The fix.** The recipes save an epoch's last step only after its validation.

**The test.** `tests/end_to_end/test_recipes.py` stops both at an epoch's last step, and compares the validations.
