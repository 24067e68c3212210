# The callbacks could give each epoch the same part of a stream

**How it showed.** A review trained under Lightning on an `IterableDataset` that keeps its place from epoch to epoch, in
persistent workers. With `SaveOnSignal`, and with no stop at all, each epoch had the samples of the first.

**The cause.** Both callbacks turned `persistent_workers` off, so each epoch's workers began with a fresh copy of the
dataset.

**The fix.** No checkpoint can hold what those workers keep, so both callbacks refuse that setting for a training stream
as training begins, unless its loader has a state. The cost: a script whose stream keeps nothing must turn the setting
off too.

**The test.** `tests/gate/test_fresh_draws.py::test_lightning_refuses_a_stream_whose_workers_may_hold_its_place`, and
`test_the_trainer_refuses_workers_that_may_hold_a_state`.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_lightning_refuses_a_stream_whose_workers_may_hold_its_place`.
