# A stale report revived a dead server

An agent connected early in an outage of the store, and its server then died. Afterwards a queued job was placed
there, and failed as lost without having run.

The leader put its mark of silence before the reports that had waited through the outage, so they undid it. And a
replica did not report that an agent had left unless the log already showed it as connected.

After an outage the waiting reports go first, then the mark, and then all other commands. A replica reports the end of
every session for which it has proposed a report. No format changed.

`tests/scheduler/replication/test_outages.py`, both tests.
