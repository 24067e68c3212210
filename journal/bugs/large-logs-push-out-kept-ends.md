# Large logs pushed out the tickets

**How it showed.** After 35 jobs that printed much and an agent's restart, a success was restored as failed, and a later job was lost. An independent test of the operator's tools found it.

**The cause.** An end lay in its log's folder, and those are pruned at 4 GiB. An agent with a slow disk could also register before it had read its ends.

**The fix.** Ends have their own folder, and are kept for 30 days. After a restore an agent registers only once it has read them. It may use up to 256 MiB of disk and of memory for them. See [the design](../a-restore-loses-nothing-that-a-server-knows.md).

**The test.** `tests/agent/test_kept_ends.py`.
