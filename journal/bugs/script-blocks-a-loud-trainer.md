# Under `script -e`, a trainer that printed much could not finish its save

A review stopped `script -e -c 'train; more'`. The trainer printed more than a terminal holds, waited, and was killed at its
save limit.

`script` pauses itself whenever its child is paused, and the shim holds that shell. It took `script -e` for a launcher, which
runs on, so nothing emptied the terminal.

`script -e` is now held whenever its child will be paused, as `script` without `-e` always is, and the shim empties its
terminal. The cost: what the trainer prints there during a stop is lost. Where no wrapper is inside it, it still runs on
and keeps all output.

Test: `test_a_terminal_of_its_own_blocks_no_trainer_that_prints_much` in `tests/agent/shim/test_wrappers.py`.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_a_terminal_of_its_own_blocks_no_trainer_that_prints_much`.
