# Saving a step again deleted what others had put in its checkpoint

**How it showed.** A callback exported the model into the last checkpoint's folder at the end of an epoch. The job succeeded, with
no stop, and the export was gone. An independent review of the callbacks found it.

**The cause.** That step was [saved again](second-save-deletes-the-only-checkpoint.md), and the first folder was removed with
all that it held.

**The fix.** Whatever the new folder lacks is moved there first, once every process has written its part. It costs one more
barrier in such a save.

**The test.** `tests/gate/test_huggingface_second_save.py`: `test_it_keeps_what_others_put_in_the_checkpoint`.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_huggingface_second_save.py`.
