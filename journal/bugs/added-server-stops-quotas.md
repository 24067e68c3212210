# On a site that was once restored, `server add` stopped every tenant with a quota

**How it showed.** Their jobs waited until the new server's agent ran. An independent tester of [that
fix](restore-passes-a-quota.md) found it, before any release.

**The cause.** A server that is added after a restore may be one that the restore forgot, and so counted as unheard, however much
later that was.

**The fix.** The doubt about quotas ends once every server has been heard (`counts_quotas_anew` in `Ledger`, which is new). Only
an unknown agent that calls within an hour of the restore brings it back. What a later one runs counts from its report.

**The test.** `test_a_server_that_is_added_later_holds_up_no_quota` in `tests/scheduler/core/test_restores.py`.
