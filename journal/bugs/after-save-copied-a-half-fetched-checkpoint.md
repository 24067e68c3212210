# `--after-save` copied a half-fetched checkpoint over the whole one

**Found by** an independent test of stops. A job was evicted while its script fetched the checkpoint, and the next attempt could not load it.

**Cause.** With no trainer the shim found no fault, and so copied. A server that only ran a script's steps copied at every end, since to it each looked like a finish.

**Fix.** [The record](../one-record-of-saves.md) must show that a trainer began on that server, unless the job has finished.

**Cost.** A plain program under a script, with no GPU and no known framework, needs `--trainer` to be copied after a crash or a cancellation. So does a trainer that lived between two surveys.

**Tests.** The cells `none began` of `tests/end_to_end/test_every_end.py`, and `test_it_copies_nothing_before_a_trainer_has_begun`.
