# A checkpoint of release 0.2 may lack state that it never noticed

**How it showed.** A sweep of old checkpoints found 37 of 406 silently wrong.

**The cause.** The state was never written.

**The fix.** None can bring it back. When today's check objects to such a run, the log now says that its checkpoint may lack that state. Refusing was tried. It caught the run with the lost queue, but also failed three stored runs that object and yet end exactly: both `objects` runs, and that with counted stages.

**The second try** refuses by name, in place of that warning, but leaves out what has already changed when the first step begins. The hooks that a resume runs again have made that anew, and it was all that those three runs objected to. The refusal comes at the first check that sees the change. State that has stopped changing by then is still missed. The sweep of 406 was not repeated.

**The test.** `tests/gate/test_old_checkpoints.py`, `test_state_that_it_never_noticed_is_not_silently_lost`.
