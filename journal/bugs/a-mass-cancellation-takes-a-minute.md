# A mass cancellation took a minute

**Who found it.** A run of release 0.5 at 100,000 servers.

**How it showed.** Seven commands that cancelled 70,000 waiting jobs took 60 s, and 75 s on one machine. A later replay took 16 to 26 s.

**The cause.** Each job had its own command, its own line in the audit log, and two summaries, all within the operator's quarter of a replica's thread.
Each list unpacked every waiting job's spec, and each 1,000 lines of the audit log made every replica read all usage. The history's writer took the interpreter meanwhile.

**The fix.** A brief list, one command for 100 jobs, and waves of a bounded size. [The design's page](../bookkeeping-at-peak.md) has the figures.

**The cost.** Jobs that are cancelled together share a line of the audit log. A new client needs a new site for `cancel` with filters.

**The tests.** `tests/scheduler/api/test_cancelling_in_bulk.py` and `tests/scheduler/history/test_making_way.py`.
