# A script with a clean-up trap published half a model

After a stop, `trap cleanup EXIT INT TERM; train && publish` ran its trap, and then `publish` (also
`cleanup_trap_publishes_half`).

The shim resumed the shell with the signal pending. A shell goes on after a trap that does not exit, and from outside its
commands look like those of the trap.

The shim now reads the script's text, and lets a trap run only if it ends the shell (`agent/shim/traps.py`). Any other shell
gets a signal that no script traps, on which bash runs its EXIT trap alone. The same is done before the plain warning of a
stoppable job. The cost: a trap on the signal alone that does not end in `exit`, or that is in a sourced file that cannot be found, is not run.
Wrapping `trap` through `BASH_ENV` would serve only bash, and sites use that variable themselves.

Tests: `test_no_wrapper_goes_on_and_none_spoils_the_save` in `tests/agent/shim/test_wrappers.py`, `test_traps_run` there, and
`tests/agent/shim/test_traps.py`.
A review found one way left: [a trap whose `exit` is not reached](trap-falls-through.md).

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_traps_run`.
