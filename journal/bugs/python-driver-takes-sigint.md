# Under `--signal INT`, a Python driver was taken for the trainer (open for `KeyboardInterrupt`)

A review stopped `subprocess.run(train)` with SIGINT. The driver got `KeyboardInterrupt` and killed its trainer, so the save was lost.

Every Python program has a handler for SIGINT, and /proc shows it like any other.

The shim now reads the interpreter's table of handlers from the process's memory (`agent/shim/python_handler.py`). That gave the
right answer for CPython 3.9, 3.11, 3.13 and 3.14, in 15 to 70 ms. A program that has only the interpreter's handler is a wrapper if a
Python program below it has set its own. So that a trainer which saves on `KeyboardInterrupt` is not taken for the driver of a helper,
it must also have used no more processor time than that program, give or take a second. Nor may it [name `KeyboardInterrupt`](trainer-taken-for-a-driver.md). Where memory cannot be read, or the driver has
done more work than its trainer so far, the driver gets the signal as before.

To start jobs with SIGINT ignored would remove the handler, but a trainer that saves on `KeyboardInterrupt` would never be told, and no
script could trap it. To signal the child first, whatever its handler, would kill a trainer's pool of workers.

Still open: a trainer that only catches `KeyboardInterrupt`, under a Python driver. The stop is shown as failed, and the job repeats
the work since its last save. A parent and a child that both have the interpreter's handler may as well be such a trainer and its worker,
and workers often use more processor time than their trainer. The first pair needs the child signalled, and the second the parent. To signal
both, as Ctrl-C does, has `subprocess.run` kill its child after a quarter of a second.

Tests, in `tests/agent/shim/test_wrappers.py`: `test_a_python_wrapper_does_not_spoil_a_save_on_sigint`,
`test_a_trainer_may_save_on_a_keyboard_interrupt`, and the expected failure after it.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_a_python_wrapper_does_not_spoil_a_save_on_sigint` and `test_a_trainer_may_save_on_a_keyboard_interrupt`.
