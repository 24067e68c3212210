# Under `--signal INT`, a trainer was taken for the driver of its workers

An independent tester of [that fix](python-driver-takes-sigint.md) stopped a trainer that saves on `KeyboardInterrupt`, and whose
pool of workers had handlers that do nothing. The workers got the signal, and the trainer was killed at its limit. A cancellation killed it
at once. A helper that calls `asyncio.run`, which sets a handler unasked, did the same to a young trainer.

Only processor time told such a trainer from a driver, and workers often use more than their trainer.

A program that names `KeyboardInterrupt` is now taken to handle it (`agent/shim/python_source.py`). The shim reads its script, and the modules
which that imports from its own folder. The cost: a driver that names it gets the signal, as any with a handler does, and must pass it on.

Still open: such a trainer whose `except` lies deeper, as in a library, if a busier child of it has a handler of its own. It is killed
unsaved at its limit. An independent tester confirmed that, and the same for one that was started by a relative path and has changed its folder.
`test_such_a_trainer_is_told_though_a_library_catches_the_interrupt` is expected to fail. The cost is real too: a driver that ends with
`except KeyboardInterrupt: sys.exit(130)`, or has the word in a comment, loses its trainer's save, and the stop is shown as failed.
`test_a_driver_that_only_names_the_interrupt_is_not_taken_for_the_trainer` is expected to fail for that.

To read more text would only move the line. Take two parents that call a library, which waits for a busier child inside `try`, and on
`KeyboardInterrupt` calls a function of the parent's. One's function saves the model. The other's only logs, since its child is the trainer. They
have the same handlers, stacks and system calls until the signal comes. The first must get it, and the second must not, since `subprocess.run` would
kill its child. With TERM or USR1 a handler shows who means to save.

Test: `test_such_a_trainer_is_told_though_its_busier_worker_has_a_handler` in `tests/agent/shim/test_wrappers.py`.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_a_driver_that_only_names_the_interrupt_is_not_taken_for_the_trainer`, `test_such_a_trainer_is_told_though_a_library_catches_the_interrupt` and `test_such_a_trainer_is_told_though_its_busier_worker_has_a_handler`.
