# A tenant ran twice its quota after a restore

**How it showed.** A job had started since the backup. After the restore it ran on, and a second job started beside it, over the
quota. `hocket usage` showed only the second. An independent tester of the operator's tools found it.

**The cause.** Only tasks that the log knows were counted.

**The fix.** An agent that registers says what each task holds, and for whom (`holdings` in `Status` and `Server`, which is new).
Orphans count until they end. **Still open:** a new job can start before their server has been heard. Such a server may run any
tenant's job, so the only cure is to start nothing under a quota until every server is heard or fenced, and we did not take it.

**The test.** `test_a_forgotten_job_counts_against_its_tenant_s_quota` in `tests/scheduler/core/test_restores.py`. The one after
it is expected to fail.
