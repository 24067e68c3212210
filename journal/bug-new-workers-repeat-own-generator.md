# Open: a dataset's own generator starts again in each epoch

**How it showed.** A review gave a dataset with indices a generator of its own, and persistent workers. Under
`SaveOnSignal` each epoch had the same sequence of draws. If the data is not shuffled, each sample is then augmented
alike in every epoch. Global generators are not affected.

**The cause.** Both callbacks turn `persistent_workers` off, and each new worker copies the generator from the main
process, where it never advances. PyTorch does the same for any script without that setting.

**What was tried.** No fix was. The callbacks cannot see such a generator. Keeping the workers would let a stop change
the augmentation of every script, and a refusal would turn away the many that are sound. A script avoids it by seeding
its generator from `get_worker_info().seed`.

**The test.** `tests/gate/test_fresh_draws.py::test_a_dataset_s_own_generator_goes_on_in_persistent_workers`, which is
expected to fail.
