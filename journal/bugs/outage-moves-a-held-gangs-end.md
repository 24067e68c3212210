# An outage moved the end of a held gang

**How it showed.** A gang that waited for a fenced server got an end that was late by the replicas' outage meanwhile. An independent test of restores found it.

**The cause.** What a server had told was aged by the uptime, which misses outages.

**The fix.** A sighting keeps its date too, and the greater age counts.

**The test.** `tests/scheduler/core/test_waits_after_a_restore.py`.
