# Ranks stayed parked after one died in its save

**How it showed.** Under `srun` the stop was declined, and the job then held its accelerators and did nothing. An independent test of stops found it.

**The cause.** A trainer that loses a peer waits to be killed, so that its script cannot go on. Nobody killed it.

**The fix.** It says that it is stranded, and its shim fails the task once the stop is off. Raising the error instead would let `train; publish` go on where a shim is only late.

**The test.** `test_a_trainer_that_loses_a_peer_in_the_save_does_not_stay_parked` in `tests/agent/shim/test_declines.py`.
