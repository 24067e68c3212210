# A Trainer that had stopped early trained on after a stop

**How it showed.** A stop came in the validation that ended training. The next attempt trained further, and gave other
weights.

**The cause.** The Trainer resumes from its last checkpoint as from any other.

**The fix.** The last step is always saved, with the order to stop and the number of steps that were planned. Resuming
from that with the same plan trains nothing. It may cost one more checkpoint.

**The test.** `tests/gate/test_huggingface_saving.py::test_a_stop_does_not_put_off_early_stopping`.
