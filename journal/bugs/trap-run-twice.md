# A clean-up ran twice at a stop, and destroyed the save

An independent tester found it in [a fix](traps-around-a-stopped-trainer.md) that was never released, which ran a trap with no `exit` if there was also one on `EXIT`.
With `f() { rm -rf kept; mv scratch kept; }; trap f EXIT TERM`, the second run removed what the first had moved. And `trap 'wait $pid' TERM`
waited for a bystander until the save limit, so the `EXIT` trap never made its copy.

It is undone: at a stop such a trap is not run, and the one on `EXIT` runs once. To compare the two traps' texts would miss two that call the same
function, and no text shows that a command will end. The cost: an `EXIT` trap again misses a flag that `trap 'stopped=1' TERM` would have set.

Test: `test_only_the_trap_on_exit_runs_if_the_other_has_no_exit` in `tests/agent/shim/test_trap_watch.py`.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_trap_watch.py`.
