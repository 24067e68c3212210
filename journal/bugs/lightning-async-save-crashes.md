# With AsyncCheckpointIO, a stop lost the training

**How it showed.** The job died of a missing `last.ckpt.new`, began again at step 0, and left an old draft as its final
checkpoint.

**The cause.** `SaveOnSignal` renamed the draft as soon as `save_checkpoint` returned, which is before that plugin has
written it.

**The fix.** It waits for the plugin's writes, in every process, before the rename. So its own saves are not
asynchronous.

**The test.** `tests/gate/test_lightning_settings.py::test_an_asynchronous_save_is_waited_for`.
