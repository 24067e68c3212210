# Under Lightning, a stop loses state that no checkpoint holds (open)

**How it showed.** A run ends with other weights after a stop if a hook set a plain attribute in an earlier epoch, or if
the workers of a loader with a state augment at random. No sample is lost or repeated.

**The cause.** Neither the attribute nor the workers' generators are in any checkpoint.

**What was tried.** The present epoch's hook [is called again](bug-lightning-epoch-start-and-draws.md), and frozen
parameters are recorded. Calling the hooks of all earlier epochs would repeat whatever they do outside the process. A
loader with a state is used so as not to load its batches again, which is how other workers get their draws back. The
callback cannot see either case, so it cannot refuse them. A buffer, or `on_save_checkpoint`, keeps such an attribute.

**The test.** `tests/gate/test_lightning_epochs.py::test_a_stop_keeps_state_that_is_outside_the_checkpoint`, which is
expected to fail.
