# An iterator that stood for a loader started over after a stop

**How it showed.** Lightning was given a generator, or `itertools.cycle(loader)`, with a limit on each epoch's batches. After a
stop in a later epoch it repeated the first epoch's data, and the job succeeded with other weights. An independent tester of the
clients found it.

**The cause.** The place is found by starting the loader anew and dropping this epoch's batches. An iterator does not start anew
with each epoch.

**The fix.** Such an attempt refuses to go on, unless `train_dataloader` is trusted. An iterator of a class of its own may rewind itself, and is not refused. A stop in the first epoch is sound as before.

**The cost.** An endless generator of random data has no place to lose, and used to resume exactly. It now needs that trust too.

**The test.** `tests/gate/test_lightning_habits.py`: `test_an_iterator_for_a_loader_is_refused_once_earlier_epochs_have_moved_it`.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_lightning_habits.py`.
