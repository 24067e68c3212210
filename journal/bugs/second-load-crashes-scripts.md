# A second load of the checkpoint crashed ordinary Lightning scripts

**How it showed.** An independent tester of whole scripts stopped some that attach a frozen part or compile one in `on_fit_start`, build a module
there from a callback's state, or take an entry out in `on_load_checkpoint`. Each failed for good with a raw error. No release had this.

**The cause.** To undo [a training's first hooks](first-hooks-overwrite-resumed-weights.md), the callback repeated the whole load after them,
strictly and with the script's own load hooks.

**The fix.** That load is gone. **What it cost.** The older bug is open again.

**What is left.** A script with its own `on_train_epoch_start` is still loaded twice when it resumes within an epoch, as it always was, and can fail in these ways.

**The tests.** `test_a_first_hook_causes_no_second_load` in `tests/gate/test_whole_scripts.py`.
`test_an_epoch_s_start_causes_no_second_load` shows what is left, and is expected to fail.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_whole_scripts.py`.
