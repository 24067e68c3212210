# One report of the highest valid age killed each leader in turn

**Found by** an independent test of the core, which stood in for an agent.

**Cause.** A replica or a relay adds its own wait to a status's age, which then passed its bound. The leader could not decode its entry, as with [a long dependency](a-long-dependency-kills-every-leader.md).

**Fix.** `Status.held_for` stops at the bound, so a relay's message stays readable too. A report that is refused for anything but a conflict now waits for its agent's next ping. It used to be proposed again at once, which would have spun.

**Tests.** `tests/scheduler/replication/test_proposals.py`.
