# A gang was killed if its servers were added after `trust-keys`

**How it showed.** On a new site, two servers were added again only after the restore seemed settled. As the first reported, their gang failed, since its task on the second "was not found". An independent test of restores found it.

**The cause.** Such a server is taken for new, and is not awaited. Adoption took that for a server that had reported.

**The fix.** Evidence makes it awaited again: a found attempt that names it, or a ticket from before the restore on another server that was added so. The latter saves an array's elements.

**Its limit.** An element on a server that has not even been added is still taken for cancelled, since nothing names that server.

**The test.** `tests/scheduler/core/test_waits_after_a_restore.py`.
