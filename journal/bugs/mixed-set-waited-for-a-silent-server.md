# A set with GPU and CPU parts waited for a borrower on a silent server

**Found by** an independent test of [the fix that let such sets evict](set-did-not-evict-in-its-reservation.md).

**How it showed.** The server of an evicted borrower fell silent within its grace. The set waited for 12 minutes beside idle servers of its reservation.

**Cause.** While its CPU parts' borrowers leave, the set has no claim in the log, so the log's rules for giving up never saw it. The planner had only a flat limit of 700 s.

**Fix.** The planner uses the log's two limits. The set begins again if a server of its places takes no jobs or has been silent for 2 s, or 90 s after the longest grace.

**Cost.** The planner of sets keeps a time for each unusable server. `why` still does not name the borrowers during that wait.

**Tests.** `test_a_set_goes_elsewhere_if_the_server_of_its_borrower_falls_silent`, and the next two.
