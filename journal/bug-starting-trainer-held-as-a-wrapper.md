# A starting trainer was held as a wrapper, and killed

A review stopped a trainer whose child had a handler before it had its own. Lightning's first process can be in that state,
since it starts the others. It was never signalled, and was killed once the child had left.

This came with the holding of wrappers that are no shells. A process that had once been held stayed a wrapper for good.

A held program that sets a handler is now the trainer, and what had been chosen below it is forgotten. It is still open if the
child leaves first, as a logging service may. The parent then looks just like a driver whose trainer saved nothing, and to let
it go on would publish half a model. What a process waits for in the kernel, and how much processor time it has used, were
weighed as signs, and both mistake ordinary drivers. That stop is shown as failed, and the job runs again, having lost its start.

Tests: `test_a_trainer_is_signalled_though_its_child_had_a_handler_first` in `tests/agent/shim/test_wrappers.py`, and the
expected failure after it.

A second attempt let a held program run for a tenth of the save limit if its child had left without changing the checkpoint.
The expected failure then passed, but a driver whose trainer exited with 0 and saved nothing published half a model. It was
undone. Until the child has left, the two parents can do just the same: start it, and read its output. They differ only in what
they do next, and the shim cannot learn that without letting them do it. The holding stays, since a lost start costs less
than a published half.
