# A second load of the checkpoint cut a script off from its optimizer

**How it showed.** An independent tester of whole scripts kept `optimizer.param_groups` in `on_train_start` or `on_train_begin`, trusted that attribute,
and set the rate through it. After a stop the job succeeded with other weights. No release had this.

**The cause.** To undo [those hooks](first-hooks-overwrite-resumed-weights.md), the callbacks loaded the optimizer again, which replaces its groups.

**The fix.** That load is gone. **What it cost.** The older bug is open again.

**What is left.** The load that follows a repeated epoch's start replaces the groups too, as it always did. Read them from the optimizer in each step.

**The tests.** `test_a_first_hook_may_keep_the_optimizer_s_groups` in `tests/gate/test_whole_scripts.py`.
`test_an_epoch_s_start_may_keep_the_optimizer_s_groups` shows what is left, and is expected to fail.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_whole_scripts.py`.
