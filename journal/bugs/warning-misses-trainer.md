# A trainer under `timeout` never got its warning

In `trap cleanup TERM; timeout 23h python train.py`, the trainer was killed at the end of its grace without having been
signalled.

The shim signalled only its own children's process groups. `timeout` makes another, and the shell stayed alive to run its
trap later, so that `timeout` never became the shim's child.

When a shell's group is warned, so are the groups of its commands, through any nested shells. They are listed just once, so
that what a trap starts is spared.
The group of `timeout` is warned through `timeout` alone, which passes the signal on. Signalling both killed a trainer in its
exit in 35 of 100 tries, against none.

Test: `test_a_plain_warning_reaches_the_trainer_and_its_script_does_not_go_on` in `tests/agent/shim/test_wrappers.py`,
and `test_a_trainer_under_timeout_is_warned_only_by_timeout` there.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_a_plain_warning_reaches_the_trainer_and_its_script_does_not_go_on` and `test_a_trainer_under_timeout_is_warned_only_by_timeout`.
