# A Python wrapper published half a model

A driver ran the trainer and then published its result, as `mp.spawn(train); publish()` does (`python_wrapper_goes_on`). At a
stop the trainer saved and left, and the driver went on. A driver that disregarded the exit code also hid a save that
crashed.

The shim paused only shells, and took any other parent's exit code for the trainer's.

Every process above a trainer that is no launcher is now a wrapper, which is held and then ended: see
`agent/shim/wrappers.py`. Holding alone would block a trainer that prints to its wrapper or asks it something. So a wrapper
that is no shell runs for 10 ms in each 100, while the children that it waits for are paused, which can slow a save by a
tenth. A wrapper with a handler of its own cannot be told from a trainer, and is still taken for one, unless it is a known
task runner such as `make`.

Tests: `test_no_wrapper_goes_on_and_none_spoils_the_save` in `tests/agent/shim/test_wrappers.py`, and
`test_no_wrapper_hides_a_trainer_that_crashes` there.
Still open: [a wrapper with a handler](wrapper-with-a-handler-goes-on.md), and
[one that acts on its trainer's word](wrapper-goes-on-at-its-trainers-word.md).
