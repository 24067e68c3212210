# A trainer in the background was taken for a trap's command

**How it showed.** A trap on USR1 waited for `python train.py &`, which had no handler for SIGTERM. After `scancel` the trap still submitted a successor, or polled through the grace and cost the trap on EXIT. An independent test of stops found it.

**The cause.** Where nothing handled the warning, every background job counted as the trap's own work.

**The fix.** The shim notes when it first sent each signal. A trap that only waits, and whose background jobs are all older than that, is ended like one that waits for any other trainer.
A handler for the trap's signal was rejected as the main rule: a trap may tell its trainer by a file, and its own `dd &` handles USR1. It decides only if the job signalled itself, at a time that is unknown.

**The test.** `test_a_cancellation_ends_a_trap_whose_trainer_handles_only_its_signal` in `tests/agent/shim/test_whole_traps.py`.
