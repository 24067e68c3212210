# An owner that evicted thousands started long after the grace

**Who found it.** An independent test at 100,000 servers.

**How it showed.** An owner of 16,000 servers started after 66 s, where its borrowers' grace of 10 s allows 20. Its eviction deposed the leader.

**Cause.** One entry stopped all 31,400 tasks. The owner then waited until each end had been judged, charged and queued again. Each advance of the claim also indexed all its servers anew.

**Fix.** The claim tells 400 tasks in each entry, from a cursor. Ends in bulk free their slots at once, and are booked once the owner runs. See [the design](../evictions-and-ends-in-bulk.md).

**Cost.** After a wide eviction, borrowers are queued again up to 20 s later. Claims, servers and the ledger each have a new field.

**Tests.** `tests/scheduler/core/test_evictions_in_steps.py`, `test_departures.py`, and `tests/scheduler/test_backlog_simulation.py`.

**A fault of the fix.** The simulator applies no entries between its events, so at first it evicted only an owner's first 400 tasks. Reading the core's other users found that. `tests/sim/test_cost_of_evictions.py` shows it.
