# A heterogeneous job that requeued itself after a restore kept its components

**How it showed.** They ran on with no script, and its release was refused. An independent test of the operator's tools found it.

**The cause.** Restored sets had their own rule, which followed only a failure.

**The fix.** That rule is gone. The usual one applies to any part whose last attempt is known to be over. It costs nothing.

**The test.** `test_a_script_that_requeues_itself_is_held_with_its_components` in `tests/scheduler/core/test_restored_rules.py`.
