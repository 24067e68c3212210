# A dataset's own generator started again in each epoch

**How it showed.** A review gave a dataset with indices a generator of its own, and persistent workers. Under
`SaveOnSignal` each epoch had the same sequence of draws. If the data is not shuffled, each sample is then augmented
alike in every epoch. Global generators are not affected.

**The cause.** Both callbacks turned `persistent_workers` off, and each new worker copies the generator from the main
process, where it never advances. PyTorch does the same for any script without that setting.

**The fix.** The callbacks cannot see such a generator, and keeping the workers would let a stop change the augmentation.
So they refuse that setting for any training loader without a state, as training begins. The cost: a script whose workers
keep nothing must turn the setting off too, and then starts them for each epoch.

**The test.** `tests/gate/test_fresh_draws.py::test_lightning_refuses_workers_that_may_hold_a_dataset_s_own_generator`, and
`test_the_trainer_refuses_workers_that_may_hold_a_state`.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_lightning_refuses_workers_that_may_hold_a_dataset_s_own_generator`.
