# Under `script`, a held shell went on, and a sound save was shown as failed

A review stopped `script -c 'train; publish'`, which published. `script -c train` saved, but about half of its stops were
shown as failed, since the trainer's exit code could not be seen.

This came with the turns that held wrappers get. `script` continues its paused child whenever it is continued itself, so the
child could go on or end during a turn.

It is now a launcher, and is not held. So is `nsenter`, which is written to do the same but was not tried. Without `-e`,
`script` exits with 0 whatever its command did, and so hid a trainer's crash. That form is therefore held, without turns, and the
shim empties its terminal so that the trainer can print on. The cost: what the trainer prints under it during a stop is lost.
That left [a trainer blocked under `script -e`](script-blocks-a-loud-trainer.md).

Tests: `test_no_wrapper_goes_on_and_none_spoils_the_save` in `tests/agent/shim/test_wrappers.py`, and
`test_a_terminal_of_its_own_hides_no_trainer_that_crashes` there.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_a_terminal_of_its_own_hides_no_trainer_that_crashes`.
