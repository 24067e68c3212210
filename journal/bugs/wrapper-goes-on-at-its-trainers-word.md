# A wrapper goes on if its trainer sends it a result before leaving

A driver does `result = queue.get(); publish(result)`, and waits for its trainer's exit only afterwards. At a stop the
trainer saves, sends its result and takes half a second to leave. The driver publishes half a model.

A held wrapper that is no shell gets turns to run, so that its trainer can ask it something. A turn hides the trainer's
exit from it, but not the trainer's messages.

Two fixes were built, and each stopped the publishing. With no turns, every trainer that asks its wrapper something waited
until its save limit. With turns in which the wrapper could open no file (`RLIMIT_NOFILE`), a wrapper that writes the
checkpoint for its trainer failed, and so did one that only collects its output. Both also broke the stop of a trainer
that starts other trainers and has no handler yet, as Lightning's first process. Neither was kept. A wrapper that
publishes what it is sent and one that saves it do the same until they have written a file, so no rule can serve both. A
driver should wait for its trainer's exit before it publishes.

Nor does it help to give turns only when the trainer is stuck. A trainer that sends much, or waits for an answer, is stuck under either
wrapper. One that sends a line and leaves is stuck under neither, and that line may be the index that its wrapper must write beside the shards.
To withhold it would show a checkpoint with no index as saved. Even a tracer sees no difference in time, by
[the same argument](wrapper-with-a-handler-goes-on.md) as for a wrapper with a handler: a save may be an upload too.

Tests, in `tests/agent/shim/test_wrappers.py`: `test_a_wrapper_does_not_go_on_at_its_trainers_word` is expected to fail. The
other wrapper is in `test_a_wrapper_may_write_what_its_trainer_sends_it_to_save`.

A review found it.

**Closed later** by [one procedure for every end](../one-procedure-for-every-end.md). The test is `test_no_wrapper_goes_on_and_none_spoils_the_save`.
