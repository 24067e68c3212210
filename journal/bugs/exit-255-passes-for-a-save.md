# An exit with -1 passed for a save

**How it showed.** A save hit a full disk and called `sys.exit(-1)`. The stop was `saved`. An independent test of stops found it.

**The cause.** submitit's 255 was accepted from any program, and the draft counted as a changed checkpoint.

**The fix.** It is accepted only from a task that has asked for a requeue, as submitit does after its save.

**The test.** `test_submitits_exit_code_is_a_save_only_with_a_named_checkpoint_and_a_requeue` in `tests/agent/shim/test_saving.py`.
