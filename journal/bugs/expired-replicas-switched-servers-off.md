# Replicas with expired credentials switched sound servers off

**How it showed.** An independent test of the operator's tools let the replicas' credentials expire, and then renewed the first by the runbook. Its agents could connect nowhere.
After 30 s the leader switched their servers off, and their jobs failed. Restarting one agent did the same.

**The cause.** Open connections outlive their certificates, so the leader went on leading, and took a silence that it had caused for the server's. Only a server's own expiry was allowed for.

**The fix.** A leader whose credentials have expired switches off nothing that is on. It still fences what is off.

**Ruled out, unbuilt.** Having it stop serving, which would take down a site that still works.

**The test.** `test_nor_is_one_that_would_refuse_the_leader_s_expired_credentials` in `tests/scheduler/agents/test_needless_fences.py`.
