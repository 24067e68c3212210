# A script's own callback named `Timer` crashed the training

**How it showed.** After [a fix](more-epochs-train-nothing.md), such a script failed at the start of `fit`. An independent
tester of that fix found it, before it was released.

**The cause.** Lightning's timer was known by its class's name alone.

**The fix.** It is known by the module of its class. A first try found that by way of the trainer's loop, and crashed a script that has a loop of its own.

**The test.** `tests/gate/test_lightning_habits.py`: `test_a_script_may_have_a_timer_of_its_own`.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_lightning_habits.py`.
