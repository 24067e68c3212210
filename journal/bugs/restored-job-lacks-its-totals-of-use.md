# A job that a restore brought back lacked its totals of use

**How it showed.** `sacct` had no `TotalCPU` or `MaxRSS` for it. An independent test of the operator's tools saw it.

**The cause.** Only the report of a task's end had them, and no kept end or ticket.

**The fix.** A kept end has its task's totals, and a ticket those of the job's earlier attempts, as of the placement. Totals that followed the tasks as they ended would have counted those twice. A borrower's ticket also has its earlier evictions, of which `hocket usage` had shown 16 of 35.

**Its cost.** About 50 bytes in each kept end, and in the tickets of a later attempt.

**The test.** `tests/scheduler/core/test_use_across_a_restore.py`.
