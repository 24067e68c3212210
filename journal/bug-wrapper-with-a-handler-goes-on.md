# A wrapper with a handler of its own goes on (open)

A driver catches the stop's signal, passes it to its trainer, waits for that, and publishes half a model. Under `--signal INT`
every Python program has a handler. A plain driver there gets `KeyboardInterrupt`, and goes on only if it catches that. But
its trainer is not told, so the save is lost and the stop is shown as failed.

The first program with a handler on a branch is taken for the trainer.

No rule about processes can mend it. Take two parents that pass the signal on, wait for a worker that saves, and then write a
file outside the checkpoint. For one that file is the published model. The other moves it into the checkpoint, as the index
without which the worker's shard is of no use. Up to that write they do the same, and the first must be ended before it
and the second not. To end both was tried, and lost the second's save. It would also end Lightning's first process, which
is a trainer above trainers. To forbid new programs once the worker has left stops neither's write, and breaks a save that
ends with `mv` or an upload. Neither can be refused at submission, where no handler is seen. Python's own handler for SIGINT
looks like any other in /proc. To start jobs with SIGINT ignored would remove it, but a trainer that saves on
`KeyboardInterrupt` would then never be told, and no script could trap it. Use SIGTERM or SIGUSR1 under a Python driver.

Tests, in `tests/agent/shim/test_wrappers.py`: `test_a_wrapper_that_passes_the_signal_on_does_not_go_on` and
`test_a_python_wrapper_does_not_spoil_a_save_on_sigint` are expected to fail. The other parent is in
`test_a_trainer_that_passes_the_signal_on_may_finish_the_save_after_its_worker`.
