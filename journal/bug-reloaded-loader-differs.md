# A loader that each epoch makes anew differed after a stop

**How it showed.** Under Lightning with `reload_dataloaders_every_n_epochs=1`, `train_dataloader` drew a subset, or counted its
calls. After a saved stop the epoch went on in other data, and the job succeeded with other weights. A dataset that had been
shortened kept its first length. An independent tester of the clients found it.

**The cause.** Lightning makes the loaders of the resumed epoch before the callback has restored the random generators and all the
attributes.

**The fix.** The global generators are now put back first, which mends the subset. **The count and the length are open.** Making
the loaders once more, after the attributes were restored, mended those, and was undone. An independent tester of that fix showed
that the extra call made a script skip a shard, if it also asks for `estimated_stepping_batches`. Choose a stage by the epoch's
number.

The generators are put back only for that call. At first they stayed so, and that tester showed that `on_train_start` then drew other numbers.

**The test.** `tests/gate/test_lightning_habits.py`: `test_a_stop_keeps_a_loader_that_each_epoch_makes_anew`. Two of its cases are
expected to fail.
