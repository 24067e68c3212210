# Under Lightning and the Trainer, a stop loses state inside a library's object (open)

**How it showed.** A run ends with other weights after a stop if training depends on the insides of a library's object, such
as an `itertools.count`, and has changed them. So it does if it has changed one of its own objects in a container of over
256 items, or a part of very large data that is not in the sample that is compared.

**The cause.** It is in no checkpoint, and not among [the attributes that a stop saves](bug-state-that-a-stop-did-not-see.md).

**Why it stays.** An object written in C shows nothing. Every run changes the insides of loggers, clients and caches, so
refusing those would refuse every run, and restoring them would break them. To compare all of a large dataset in each epoch
could take longer than the epoch. An attribute of the model keeps such state.

**The test.** `tests/gate/test_state_outside_checkpoints.py::test_a_stop_keeps_what_is_inside_a_library_s_object`, which is
expected to fail.

It is what is left of a bug that an independent tester of the callbacks found.
