# The tap for gloo hung or aborted a rank that left its last collective unawaited

**Found by** an independent test of stops. Both jobs succeeded with `--no-tap`.

**Cause.** The tap added a Python callback to each collective's future, and gloo's thread needs the GIL to run it. A group's destructor waits for that thread while it holds the GIL. And a callback that begins while Python ends aborts the process.

**Fix.** A thread of the tap's own waits for each group's collectives (`gate/gloo_waiter.py`), and is stopped before Python ends.

Polling `is_completed` was rejected by reasoning: to date an end to a millisecond, it would take the GIL a thousand times a second from the training.

**Cost.** A collective that overtakes an earlier one of its group is dated by that one's end. A tapped process exits up to 0.1 s later if a collective is still under way.

**A hang that looked like it is PyTorch's own.** On a busy machine the test still hung in a few runs of a hundred, and in none of 76 without the tap, so the tap was blamed.
That control was too weak. Two ranks on one core, which make and free a group in a loop, hang within a dozen rounds with the tap and without it, under PyTorch 2.13.
With no part of Hocket loaded, gdb showed the main thread in `~ProcessGroupGloo`, and gloo's thread waiting for the GIL in `~AsyncWork`, to free a tensor.
Whether the tap makes it likelier was not measured. The test keeps clear of it with a pause, and keeps its last collective in a global. It still fails on f0e1db66.

**Test.** `test_a_rank_may_end_with_a_collective_that_it_never_awaited` in `tests/gate/test_gloo_tap.py`.
