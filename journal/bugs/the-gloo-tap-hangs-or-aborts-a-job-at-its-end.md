# The tap for gloo hung or aborted a rank that left its last collective unawaited

**Found by** an independent test of stops. Both jobs succeeded with `--no-tap`.

**Cause.** The tap added a Python callback to each collective's future, and gloo's thread needs the GIL to run it. A group's destructor waits for that thread while it holds the GIL. And a callback that begins while Python ends aborts the process.

**Fix.** A thread of the tap's own waits for each group's collectives (`gate/gloo_waiter.py`), and is stopped before Python ends.

Polling `is_completed` was rejected by reasoning: to date an end to a millisecond, it would take the GIL a thousand times a second from the training.

**Cost.** A collective that overtakes an earlier one of its group is dated by that one's end. A tapped process exits up to 0.1 s later if a collective is still under way.

**Still open.** On a busy machine the test still hung in a few runs of a hundred, and in none of 76 without the tap. The main thread is in the group's destructor, and a thread with no Python frame waits for the GIL. Probably gloo's thread is the last owner of a finished collective, and must free its tensors.
A pause before the last collective did not help: 18 of 199 runs hung. With that pause, and the last collective kept in a global, none of 115 did. The test now has both, so it **avoids this race**. It still fails on f0e1db66. To try next: let the waiter keep the last few collectives until it is idle, so that a Python thread frees them.

**Test.** `test_a_rank_may_end_with_a_collective_that_it_never_awaited` in `tests/gate/test_gloo_tap.py`.
