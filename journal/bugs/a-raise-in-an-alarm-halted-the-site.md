# A raise in an alarm halted the site

**How it showed.** The design of voids left it open, and the work on speed then moved more into the log's own work: evictions, and the booking of ends in bulk.

**The cause.** Only a command could be blamed and barred, so only an entry with commands could be voided, and that did not help if the next empty one raised too.

**The fix.** That work names its job, server or kind, which is barred and put off. [The design](../voiding-an-entry.md#work-that-no-command-asked-for) has the rules.

**Its cost.** A follower that has no word from the leader makes one more small write before it applies an empty entry.

**The tests.** `tests/scheduler/core/test_chores.py`, and those on chores in `tests/scheduler/replication/test_voiding.py`. Half the seeds of `bench/run simulation --voids` plant bugs in chores.
