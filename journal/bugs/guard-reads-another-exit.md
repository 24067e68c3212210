# The guard still blamed the wrong rank, after a background command

Under `set -e; prefetch & train` the trainer crashed with 7 and its peer with 1, and the job failed with 1. An independent tester of the guard found it.

Bash blocks SIGCHLD while it waits. The background command's signal was still pending, and the trainer's merged into it. So the fix of
`guard-moves-the-blame.md` read the wrong child's code, and the script was held.

Now the shim keeps a pidfd for each child that it watches, and asks that for the code if the signal is another's. It costs a file descriptor for each wrapper.

**Open before Linux 6.15,** which keeps no code of a process that has been reaped. Dating the script's failure from its trainer's exit would not help, since the
peer's failure ends the held script before it can fail. Letting it go on with an unknown code would let it publish half a model.

Test: `test_a_script_whose_trainer_has_failed_waits_for_nobody_after_a_background_command` in `tests/end_to_end/test_guard_limits.py`.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_guard_limits.py`.
