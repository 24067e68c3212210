# Under Lightning, a stop lost an epoch's set-up and changed its data

**How it showed.** A review found runs that ended with other weights after a stop, with no refusal: those that set
anything in `on_train_epoch_start`, and those with random augmentation in persistent workers, with a shorter shuffled
loader that is cycled, or with random data that has no length.

**The cause.** Lightning leaves that hook out in the epoch in which it resumes. Persistent workers carry their
generators from epoch to epoch. And batches that are loaded in the main process shared generators with the model, whose
draws were missing when those batches were loaded again.

**The fix.** The user's hooks are called again, with the generators as they were, and the checkpoint is then loaded once
more, so that nothing in it is changed twice. It also records which parameters are frozen. The data draws from states
of its own (`gate/draws.py`), and `persistent_workers` is refused for training. The costs: workers start anew for each epoch and
validation, generators are swapped twice for each batch, and a checkpoint grows by about 15 KB a process.

**The test.** `tests/gate/test_lightning_epochs.py::test_a_stopped_run_is_that_of_one_never_stopped`.
