# A trap that had begun got no grace

**How it showed.** After a rank's crash, a trap on EXIT that was copying checkpoints was killed with 85 s of grace left. An independent test of stops found it.

**The cause.** The shim could not tell a trap's command from the script's.

**The fix.** It reads bash's exported `running_trap` from its memory, and leaves such a shell and its commands alone. A wrapper for `trap` in the prelude was not built, since inside a function `trap` treats ERR, DEBUG and RETURN differently, for every job. A trap that has a trainer or `srun` in its foreground is still ended.

**The test.** `test_a_trap_on_exit_that_has_begun_runs_to_its_end_once` in `tests/agent/shim/test_whole_traps.py`.
