# A tenant ran twice its quota after a restore

**How it showed.** A job had started since the backup. After the restore it ran on, and a second job started beside it, over the
quota. `hocket usage` showed only the second. An independent tester of the operator's tools found it.

**The cause.** Only tasks that the log knows were counted.

**The fix.** An agent that registers says what each task holds, and for whom (`holdings` in `Status` and `Server`, which is new).
Orphans count until they end. A server that has yet to be heard may run any tenant's job, so nothing starts under a quota
until every server has reported or been fenced. That costs availability: after a restore, one dead server holds up the tenants that have a
quota until it is fenced, or the quota is lifted. `hocket why` names it.

**The test.** `test_a_forgotten_job_counts_against_its_tenant_s_quota` in `tests/scheduler/core/test_restores.py`, and the two
after it.
