# Moving replicas by the runbook could lose jobs

An independent tester of the operator's tools found both of these. The steps themselves were wrong, so they were changed.

**Moving back** to machines that had once been left started the store of that time, without a restore's precautions. Jobs were lost, and one ran twice.
Step 4 left the data folder in place, and step 6 counted any old disk. Now that folder is moved away, a machine that joins must have an empty one, and
only machines that stayed count. The code [has a guard too](moving-back-starts-an-old-store.md).

**Moving to new addresses** had automatic fencing switch off the last two servers to get the new `site.toml`, since by then only two were silent. That looks the
same as two that died in a partition. Now agents get the file before the replicas start. If the move ends in a restore, the code
[spares them too](restore-switches-off-a-moved-server.md).
