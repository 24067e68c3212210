# A starting trainer was held as a wrapper, and killed (open for unknown helpers)

A review stopped a trainer whose child had a handler before it had its own. Lightning's first process can be in that state,
since it starts the others, and so is any trainer that calls `wandb.init` early. It was never signalled, and was killed once
the child had left.

This came with the holding of wrappers that are no shells. A process that had once been held stayed a wrapper for good.

A held program that sets a handler is now the trainer, and what had been chosen below it is forgotten. wandb's service, which
in 0.32 catches SIGTERM and leaves at once, is known by its name as a data loader is, and is never taken for a trainer. It is
still open if any other helper has a handler first, and leaves on the signal. That stop is shown as failed, and the job runs
again, having lost its start. Take two parents with no handler, which start a child and read its output to the end. One then
sets a handler and trains, and the other publishes. Until the child has left they do the same, and the shim can learn which
it has only by letting it go on. That was tried for a checkpoint that had not changed, and a driver whose trainer saved
nothing published half a model. To hide the child's exit with ptrace would leave the first parent waiting too. So the
holding stays, since a lost start costs less than a published half.

What can be done safely is to put off the child's signal, since a parent learns nothing from a child that runs on. A trainer has
usually done more work than its helper, if only by importing its framework, and a driver less than its trainer. So a held parent that has
used a second more of processor time gets turns of 0.3 s, until it sets a handler or a tenth of the save limit has passed. The cost: a driver
that has done more than its trainer loses that tenth. A start that takes longer, or a parent that has done no more than its helper, is still lost.

Tests: `test_wandbs_service_is_not_taken_for_a_trainer_that_has_no_handler_yet` in `tests/agent/shim/test_saving_races.py`. In
`tests/agent/shim/test_wrappers.py`, `test_a_trainer_is_signalled_though_its_child_had_a_handler_first`, the two tests and the
expected failure after it, and for the other parent `test_a_wrapper_does_not_go_on_though_its_trainer_saved_nothing`.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_saving_races.py` and `test_a_trainer_is_signalled_though_its_child_had_a_handler_first`.
