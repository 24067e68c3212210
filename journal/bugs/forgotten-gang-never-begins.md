# A gang that a restore forgot as it started waited for ever

**How it showed.** One server had its shim and the other had none yet. After the restore the first waited for ever, and blocked
the release of every job with a chosen key. An independent check of the promises found it.

**The cause.** [An earlier fix](cancellation-publishes-half-a-model.md) has shims wait for each other before they begin, and
nobody starts the tasks of a forgotten job.

**The fix.** An agent tells a spared orphan's shim so. If that has not begun, it asks the others for 5 s more, and then ends with
nothing run.

**The test.** `test_a_forgotten_gang_gives_up_on_the_tasks_that_it_lacks` in `tests/agent/core/test_state.py`, and
`test_a_shim_whose_job_was_forgotten_waits_for_no_other` in `tests/end_to_end/test_peers.py`.
