# The guard cost a cancelled script its trap

A trainer had put the default handler back, and worked on. The job was cancelled, and its script's trap on SIGTERM did not run. An independent tester of the guard found it.

The guard took any trainer with no handler left for one on its way out with 0, and so ended its wrappers with a signal that they could not trap.
Now one that is paused, and will die of its warning, is left to the usual rules, since no script can take that for success. It costs nothing.

Test: `test_its_trap_runs_after_a_cancellation_though_its_trainer_has_dropped_its_handler` in `tests/end_to_end/test_guard.py`.

**Open.** The same tester found that a trainer with no handler, whose helper has one, is traced, so that no debugger can attach to it. It looks just like a Python
driver above its trainer, which must be guarded. Processor time does not tell them apart, since a driver that has imported a framework is ahead of its new trainer too.
A trainer that sets any handler for SIGTERM is not traced. `test_a_trainer_with_no_handler_is_not_traced_though_its_helper_has_one` is expected to fail.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_guard.py`.
