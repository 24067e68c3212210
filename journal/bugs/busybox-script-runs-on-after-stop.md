# A BusyBox script went on after a stop

In an image whose `/bin/sh` is BusyBox, `train && publish` published after a stop, and `train | tee log` hid a failed save.

A shell was known by the name of its executable, which there is `busybox`. So it was taken for a program, and not paused.

Every wrapper is now held, whatever it is. BusyBox and Toybox are also judged by their applet, so that a trap of theirs is
not taken for the handler of a trainer.

Test: `test_no_wrapper_goes_on_and_none_spoils_the_save` in `tests/agent/shim/test_wrappers.py`.
