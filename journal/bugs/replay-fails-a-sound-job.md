# The replay failed a job whose step reads a file that had changed

**How it showed.** An independent test cut the power after an advised save, and changed a file that each step reads. Every restart failed.

**The cause.** Any other result was taken for lost state.

**The fix.** The record names the files that the step read, and other results only warn if another program has changed one. Excusing a step that starts a program, or reads /proc, was undone: an independent test showed that it hid lost state. So was only warning after any advised save, with which a job succeeded with other weights. A file that native code reads is thus still unseen, and can fail the replay. Other weights, data, rates or generators are facts, and are still refused.

Seeing native reads was tried with the kernel's count of a thread's reads. A mapped file, as `torch.from_file` uses, adds none, and starting a program adds as many as a read by Arrow does. So it would miss the first and excuse the second. Python 3.11 shows no argument of a native call, and the kernel names the file only to a tracer or to root. Such a job and one that has lost a hidden variable thus look alike: both have other results, which is measured and not guessed. A warning would let the second succeed with other weights. The refusal keeps the checkpoint, and now names both causes.

**The test.** `tests/gate/test_exact_resumes.py`, `test_a_file_that_another_program_has_changed_fails_no_replay` and the next.
