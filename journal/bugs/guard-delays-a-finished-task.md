# A finished script ran again, and another hung, for want of one word between shims

A batch script finished while a server that had run one of its steps was off. That server was fenced, and the job was queued again.
In another job one server's port refused calls, and its script hung for good after its training. An independent tester of the guard found it, twice.

Both came with the guard of `shutdown-publishes-half-a-model.md`. Only a task's own shim could tell a guard that the task had finished. So it kept
trying, before it recorded its end. If it took a refusal for an answer, the guard waited for a shim that was gone.

Now a shim tries for 3 s at most, as it did before the guard, and the scheduler also says which tasks of a running job have finished: `Launch.finished_peers`,
which the agent passes on as `finished`. It is worked out from the state, and stored nowhere. It is sent at an agent's next ping, since to send it
at each exit would cost a wide job a message for each pair of its tasks.

**The cost.** A script whose shim has missed the word waits up to 2 s more, or until a scheduler is back. If the port is blocked only after the shims have
reached each other, scripts wait until it is open again, or until the time limit: that looks just like a server that is being shut down.

Tests, in `tests/end_to_end/test_guard.py`: `test_a_finished_script_is_reported_though_a_shim_that_once_guarded_is_silent` and
`test_it_takes_the_schedulers_word_if_it_has_missed_that_the_other_has_finished`.
`test_so_does_one_that_is_blocked_during_the_training` is expected to fail.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_guard.py`.
