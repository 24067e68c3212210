# A restore showed a requeued job as succeeded

An independent test of the fixes found it. Agents had begun to remember every success for a restore, also one that a requeue had then
overridden. So the job was shown as succeeded while its second attempt ran.

A job of one server that is told to stop after its end no longer counts as finished. A gang's task still does, since it is also told to stop
when its peers end.

`tests/agent/core/test_state.py`: `test_a_success_that_a_requeue_overrode_is_not_told_after_a_restore`.
