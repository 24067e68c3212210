# A cancellation of waiting jobs tore a restarting set

**How it showed.** An independent test of the core read it in the code, and a test then showed it. One part had crashed and was queued, while the others were still being stopped. `hocket cancel --state pending` cancelled only that part, and the others restarted without it.

**The cause.** Each part was judged by its own state, but for a hold.

**The fix.** `parts.state_with_its_set`: a part that waits for others to stop has their state. So the set is spared until all of it waits, as an ordinary job is while it stops for a restart. Cancelling all of it was the other choice, but then a filter for waiting jobs would end processes that may be saving.

**The cost.** The user must ask again, and the command says that the set has yet to stop. A component that has run out of time beside its running script is spared likewise.

**The test.** `test_a_cancellation_of_what_waits_does_not_tear_a_set_that_is_restarting` in `tests/scheduler/core/test_sets.py`.
