# A slow look at the checkpoint had a sound save shown as killed

A script ran `train & tail --pid=$! -f /dev/null`, with a checkpoint that took over 10 s to search. The trainer saved and left.
The job then idled until its save limit, and the stop was shown as killed.

What is left in the foreground may be a trainer that is starting, so the checkpoint decides. The shim looked for only 10 s,
lest it see such a trainer's half-written files, and took a look that ran out of time for no change.

One more look now follows, which may take half of the time that is left, and counts only files written by the end of those
10 s. The cost: in a folder that large, a trainer that sets its handler meanwhile gets its signal only after that look.

Tests: `test_a_slow_look_at_the_checkpoint_still_shows_that_what_is_left_is_no_trainer` in `tests/agent/shim/test_wrappers.py`,
and the one after it.

A review found it.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_a_slow_look_at_the_checkpoint_still_shows_that_what_is_left_is_no_trainer`.
