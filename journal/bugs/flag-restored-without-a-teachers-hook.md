# A flag was restored without its hook on a teacher or an optimizer

**How it showed.** An independent tester of the callbacks found it. A step added a hook to a teacher beside the model, kept its handle and
set a flag. After a stop the flag was back and the hook was not, and the job succeeded with other weights. It had once been refused.

**The cause.** [The fix for lost hooks](hook-lost-at-a-stop.md) let no hook's handle cast doubt on a flag, but watches only the model's hooks.

**The fix.** A handle whose hook is in place anywhere else counts as an open file does, so a flag that changed beside it is refused by name.

**What it cost.** Nothing new. Such a hook whose handle is not kept is still [unseen](state-inside-a-library.md).

**The test.** `test_no_flag_is_restored_without_its_hook_beside_the_model` in `tests/gate/test_ordinary_scripts.py`.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_ordinary_scripts.py`.
