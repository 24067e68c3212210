# A job that was cancelled while its signal was put off got no signal at all

An independent tester of [that delay](starting-trainer-held-as-a-wrapper.md) stopped a trainer whose driver had used more processor
time, and then cancelled the job. It was killed at the end of its grace, unwarned and unsaved.

The delay was a tenth of the save limit, though only the grace was left, which may be less.

A cancellation or a shutdown now ends the delay, and that of a script whose trap may only clean up. It costs nothing that a plain
cancellation does not.

Test: `test_a_cancellation_ends_that_delay` in `tests/agent/shim/test_wrappers.py`.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_a_cancellation_ends_that_delay`.
