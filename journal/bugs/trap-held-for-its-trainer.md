# After a cancellation, a trap and its trainer waited for each other

An independent tester found it in [a fix](traps-around-a-stopped-trainer.md) that was never released, which kept bash still until its trainers had left.
With `trap 'kill -USR1 $p; wait $p; exit' TERM`, the trainer waited for the trap, and both were killed unsaved at the grace. An `EXIT` trap
never ran either, if a service that outlives the warning was taken for the trainer.

Now a shell with a trap on the signal is not kept still, and any other for at most half the grace. That holds for a trap with no `exit` too.
The warning reaches the whole group, so bash may run it within its `EXIT` trap, and after a wait `trap tidy EXIT TERM` [destroyed the new save](trap-run-twice.md).

The cost: with `trap exit TERM; train & wait`, an `EXIT` trap can again copy before the save. That trap and one that tells the trainer both run beside a
trainer that has the signal and has not left, and only running them shows which is which. And where a trainer or such a service stays,
a lone `EXIT` trap has half the grace, where it once had all. Without that wait it would miss the save of every trainer that does leave.

Tests, in `tests/agent/shim/test_trap_watch.py`: `test_a_trap_that_tells_the_trainer_to_save_runs_at_once_after_a_plain_warning` and the one
after it. The case `trapped` of the one before it is expected to fail.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_trap_watch.py`.
