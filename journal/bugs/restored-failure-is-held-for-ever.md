# A script that failed after a restore was held for ever

**How it showed.** `wait` and `afternotok` hung, and a release ran it again. An independent test of the operator's tools found it.

**The cause.** Any failure of a restored job that could be requeued was held, even one that the log had seen.

**The fix.** It ends by the usual rule, once no later attempt can exist. See [the design](../a-restore-loses-nothing-that-a-server-knows.md) for the cost.

**The test.** `tests/scheduler/core/test_restored_rules.py`.
