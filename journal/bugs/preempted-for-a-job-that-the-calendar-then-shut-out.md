# A job was preempted for one that the calendar then shut out

**Found by** a simulation of owners beside a maintenance, as an expected failure. Its two siblings were found by looking for the same mistake.

**How it showed.** An owner could just be gone before a maintenance. It evicted a borrower with a grace of 10 minutes, and was too late when that had left. The borrower lost its work, and the server stood idle. The same held for a stop with a slow save, and for a reservation's CPU job.

**Cause.** The calendar was asked about the moment of the decision, and asked again at the start.

**Fix.** Whoever preempts asks about the moment when the victim must be gone.

- `lending/recall.py` closes just those lent servers to an owner whose borrowers' grace would make it late. So it still takes a vacant server, or one with a quicker borrower. A promise before an entry leaves time for the graces.
- `Mover._is_in_time` does that for stops, and `CpuPool._recall_for` for CPU jobs.
- The validator checks all parts of a set against the slowest borrower of any, since no pool's planner knows the others' (`loans.puts_off`).

**Not chosen.** Adding the longest grace to every owner's limit would close vacant servers ten minutes early.

**Cost.** A job that would be in time if its victim left at once, as most do, now waits for the entry to end. That window is the victim's grace plus 10 s, or its save limit plus 30 s. Only the kinds of job that are in that window are looked at again when a borrower comes or goes.

**Tests.** `tests/scheduler/queueing/`: `test_owners_of_lent_servers.py`, `test_preemption_in_vain.py`, `test_loans_that_cost_nothing.py`.
