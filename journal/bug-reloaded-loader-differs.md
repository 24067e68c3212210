# A loader that each epoch makes anew differed after a stop

**How it showed.** Under Lightning with `reload_dataloaders_every_n_epochs=1`, `train_dataloader` drew a subset, or counted its
calls. After a saved stop the epoch went on in other data, and the job succeeded with other weights. A dataset that had been
shortened kept its first length. An independent tester of the clients found it.

**The cause.** Lightning makes the loaders of the resumed epoch before the callback has restored the random generators and the
attributes.

**The fix.** They are made once more after that, so `train_dataloader` is called twice in such an attempt. A loader with a state
is not, since it would lose that.

**The test.** `tests/gate/test_lightning_habits.py`: `test_a_stop_keeps_a_loader_that_each_epoch_makes_anew`.
