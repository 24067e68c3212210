# A checkpoint of release 0.2 may lack state that it never noticed

**How it showed.** A sweep of old checkpoints found 37 of 406 silently wrong.

**The cause.** The state was never written.

**The fix.** None can bring it back. When today's check objects to such a run, the log now says that its checkpoint may lack that state. Refusing was tried. It caught the run with the lost queue, but also failed three stored runs that object and yet end exactly: both `objects` runs, and that with counted stages.

**The test.** `tests/gate/test_old_checkpoints.py`, `test_the_log_says_what_its_checkpoint_may_lack`. The test of the result is still expected to fail.
