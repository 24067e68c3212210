# A trap that waits for a bystander runs to the save limit

An independent tester stopped `trap 'wait || exit' TERM; sleep 600 & train`. The trainer saved, the trap waited until the save limit, and the
stop was shown as killed. The job runs again from that save, so only time is lost, and the planner's trust in the recipe.

A background process with no handler is signalled only after the traps.

No rule can mend it. Take two scripts with that trap, each beside a process that sleeps. One sleeps for ever. The other wakes just before the
limit and completes the checkpoint, as a loop does that uploads shards and then writes their index. Until it wakes the two do the same. To signal
it at any time before the limit cuts the second's save short. To show the stop as saved at the limit, because the trainer had changed the
checkpoint, is wrong for a second that needed a moment more. Both would show a checkpoint with no index as saved, which is worse than the bug.
A trap should kill what it does not mean to wait for.

Tests, in `tests/agent/shim/test_trap_watch.py`: `test_a_trap_that_waits_for_a_bystander_does_not_spoil_a_save` is expected to fail. The other
script is in `test_a_trap_may_wait_for_a_bystander_that_completes_the_save`.

**Closed later** by [one procedure for every end](../one-procedure-for-every-end.md). The test is `test_a_trap_runs_after_the_save_and_its_script_does_not_go_on`.
