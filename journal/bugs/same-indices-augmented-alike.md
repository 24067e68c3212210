# Under the Trainer, two batches of the same indices were augmented alike

**How it showed.** With a sampler that repeats samples, as a weighted one does, two batches of the very same indices got
the same augmentation and masks within an epoch. No stop was needed.

**The cause.** [An earlier fix](huggingface-augmentation-differs.md) seeded each batch from the epoch and its indices,
which were all that a worker knew of it.

**The fix.** The main process numbers the batches as the sampler gives them, before any are skipped, and the number and
the process's share of the data go to the worker with the indices (`NumberedBatches` in `gate/draws.py`). Both are part
of the seed. Resuming still loads nothing twice. A Trainer whose own `get_resumed_dataloader` makes the sampler itself
skip would count from 0 again.

**The test.** `tests/gate/test_huggingface_draws.py::test_a_batch_that_comes_twice_in_an_epoch_is_augmented_anew`, and
`test_processes_that_get_the_same_indices_augment_them_apart`.

A review found it.
