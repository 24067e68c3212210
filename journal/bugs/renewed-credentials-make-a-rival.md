# A rebooted machine with renewed credentials was turned away

**How it showed.** From reading, in an independent test of the operator's tools. If a job was placed on it as it went down, its new agent was taken for another machine's. Automatic fencing could then switch it off.

**The cause.** Any task that the new agent lacked might have been running on the old machine.

**The fix.** A task on standby does not count, since no machine may begin it.

**Its limit.** If the agent lacks a task that was told to begin, it still needs a fence, as the runbook says. Only a firmware UUID could tell it from a successor, and those are not always unique.

**The test.** `tests/scheduler/core/test_rivals.py`.
