# A loader that each epoch makes anew differs after a stop (open)

**How it showed.** Under Lightning with `reload_dataloaders_every_n_epochs=1`, `train_dataloader` drew a subset, or counted its
calls. After a saved stop the epoch went on in other data, and the job succeeded with other weights. A dataset that had been
shortened kept its first length. An independent tester of the clients found it.

**The cause.** Lightning makes the loaders of the resumed epoch before the callback has restored the random generators and all the
attributes.

**The fix.** Three were built. Independent testers broke each, so all were undone. Making the loaders once more, after everything
was restored, made a script that asks for `estimated_stepping_batches` skip a shard. Putting that epoch's generators back first
changed what `on_train_start` drew. Putting them back only for `train_dataloader` changed a split that its first call draws and
keeps. An attempt's first call must have the script's draws in that case, and the epoch's in the other, and they look alike. So
choose an epoch's data by the epoch's number.

**The test.** `tests/gate/test_lightning_habits.py`: `test_a_stop_keeps_a_loader_that_each_epoch_makes_anew`. Three of its cases
are expected to fail, and two guard against those fixes.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_lightning_habits.py`.
