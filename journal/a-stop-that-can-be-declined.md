# The scheduler's side of a declined stop

**The problem.** An order to stop was final, so a job that turned out to be unsafe to stop lost work or failed.

**A proposal is no state.** We could have let `stopping` go back to `running`. But agents, clients and the checkers of
promises all rely on an attempt only moving forward. So the proposal is a field of the attempt, and the job stays `running`.

**What if the job ends during a proposal?** The first version dropped the proposal, and judged the end as if there had been
none. An existing test refuted it: a job on a dead server that was requeued and then fenced used a restart, or failed. A
trainer that crashed in its save would have failed its job too. Ordering the stop only for a lost server would have made the
outcome depend on the order of reports, since a peer may say that it is held before the cause is heard. So any end against
the job's will orders the stop, and a task that finishes counts as prepared. The test of all pairs of exits covers this moment.

**A late answer.** A shim goes back to work by itself once the proposal lapses. So the last answer, if it comes after
that, declines the stop, and does not wait for the watchdog to say so.

**`hocket stops off` during a proposal.** At first the proposal went on, so a job that was still running when the
operator got an answer could be stopped up to a save limit later. The simulation's check had been moved to the moment of
the proposal, which hid that. Judged again until the stop is ordered, 9 of 60 seeds failed. The switch now calls off the
planner's proposals, and those seeds pass. Each is recorded as declined, so that no late answer counts for the next one.

**A parked job makes no loops.** It does not count as hung during a proposal, and is not restarted for a hang within ten
minutes of a decline.

The planner's pause after a decline starts at the site's minimum run and doubles. Those values were not measured.
