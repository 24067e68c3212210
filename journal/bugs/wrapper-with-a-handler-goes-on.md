# A wrapper with a handler of its own goes on

A review found that a driver which catches the stop's signal, passes it to its trainer and waits for that, then publishes half a model.

The first program with a handler on a branch is taken for the trainer.

No rule about processes can mend it. Take two parents that pass the signal on, wait for a worker that saves, and then upload the
worker's file. One uploads it as the published model. The other uploads it as its checkpoint, and then touches the file that it named with
`--checkpoint`, as [the guide](../../docs/stops.md#when-a-stop-counts-as-saved) allows. They have the same handlers, use the same
processor time, and make the same system calls until the upload is complete. The first must be ended before it, and the second not. So
neither a tracer nor a sandbox can help, and nor can the [reading of handlers](python-driver-takes-sigint.md), since both set their own.

To end both was tried, and lost the second's save. If its worker had written under the checkpoint, that stop would even be shown as saved.
It would also end Lightning's first process, which is a trainer above trainers. Neither can be refused at submission, where no
handler is seen. Only the job's author can tell them apart, and such a parent has been told of the stop: its handler should see
that it leaves after its trainer.

Tests, in `tests/agent/shim/test_wrappers.py`: `test_a_wrapper_that_passes_the_signal_on_does_not_go_on` is expected to fail. The other
parent is in `test_a_trainer_that_passes_the_signal_on_may_finish_the_save_after_its_worker`.

**Closed later** by [one procedure for every end](../one-procedure-for-every-end.md). The test is `test_a_wrapper_with_a_handler_is_frozen_once_its_trainer_is_named`.
