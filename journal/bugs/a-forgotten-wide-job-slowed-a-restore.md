# A forgotten wide job slowed a restore

**Found by** an independent test of a full site. The backup lacked an owner of 16,000 servers, and the restore fell to 13 servers a second. It had not ended after 12 minutes.

**Cause.** For each ended borrower, the log asked whether a later attempt might run, and looked at every server that had an orphan. It also searched all unheard servers for the first.

**Fix.** Orphans and spared jobs are indexed by job, and a cursor finds the first unheard server.

**Test.** `tests/scheduler/growth/test_restores.py` counts the work.
