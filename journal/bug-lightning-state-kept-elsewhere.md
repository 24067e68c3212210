# Under Lightning, a stop loses what a hook keeps elsewhere (open)

**How it showed.** A run ends with other weights after a stop if training depends on a global variable, a closure or the
insides of a library's object, and a hook has changed that.

**The cause.** It is in no checkpoint, and not among [the attributes that a stop saves](bug-lightning-state-outside-the-checkpoint.md).

**Why it stays.** A global counter that scales the loss must be restored. One that says that this process has opened its
log must not be. Both are a number in a module that changed during training, and every run changes many such in the
libraries that it uses, so refusing them would refuse every run. Calling the earlier epochs' hooks again would repeat
whatever they do outside the process. An attribute of the model, or `on_save_checkpoint`, keeps such state.

**The test.** `tests/gate/test_lightning_attributes.py::test_a_stop_keeps_what_a_hook_changed_elsewhere`, which is
expected to fail.
