# Under Lightning, a stop drew a random sampler's epoch anew

**How it showed.** With a `WeightedRandomSampler`, some samples came twice in the epoch of a stop, and others never.

**The cause.** The sampler draws from a global generator, so the callback dropped the first batches of another order.

**The fix.** The checkpoint has each process's generators, as they were at the epoch's start and at the stop. At the
start the callback draws each sampler's first batches twice, and refuses one that does not repeat them. A loader with a
state gets that of its own process, from before the batch that Lightning reads ahead. Each attempt starts its loader's
workers once more, and a checkpoint grows by about 30 KB a process.

**The test.** `tests/gate/test_lightning_settings.py::test_a_stop_keeps_the_order_of_samples`. Also
`test_what_cannot_be_repeated_is_refused`.
