# A second `hocket up` put two jobs on one slot

**How it showed.** The same line was run twice on a machine. Two agents served one server, and each told the scheduler that the other's tasks were gone. An independent test of guests without Slurm found it.

**The cause.** An agent's locks against a twin are in its runtime folder, and each keeper made a new one.

**The fix.** A keeper holds a lock for its allocation and node in the site folder, which outlasts any runtime folder. A second named one is refused.

**The test.** `test_a_named_machine_has_one_agent_which_leaves_last_and_may_come_back` in `tests/guest/test_joining.py`.
