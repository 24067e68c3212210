# A cancellation breaks the trainer's pipe before it has saved

**How it showed.** A cancelled script left no checkpoint with `out=$(train | tee log)` or `<<<$(train)`, though a stop did.
An independent tester of the clients found it. It needs no trap: so it is with `train | tee log`, and with `out=$(train)` and no trap.

**The cause.** A stop signals only the trainers. A cancellation signals every process group, so `tee`, or the shell that reads, dies at once.
A trainer that then prints gets a broken pipe, before its save. One that saves first is unharmed, and so is `train | (trap '' TERM; tee log)`.

**Open.** The shim would have to keep each trainer's pipe open and empty it through the grace, or spare its readers and still keep
them from going on. It was found after the code was frozen for the release, and most changes to who is warned have caused other bugs, so it was not tried.

**The test.** `tests/agent/shim/test_trap_watch.py`: `test_a_cancelled_trainer_may_print_before_it_saves`. Four cases are expected to fail.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_trap_watch.py`.
