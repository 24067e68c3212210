# Open: nothing is placed while the planner loads

**How it showed.** An independent check skipped the step of [deploying](../docs/deploying.md) that compiles the planner, and
no job was placed for its first 64 to 84 s. In a fault run on an overloaded machine, a new job took 19 s of its 15 after a
blackout, of which 10.7 s were the planner's loading. That breaks C4 and P11. It costs time, and no answer is wrong.

**The cause.** The planner's process loads or compiles its code before it answers, and the leader waits up to 180 s for that.
A follower keeps its planner loaded, so only a start of all replicas shows it.

**What was tried.** No fix yet. Best-fit could stand in until the planner answers, from a process of its own.

**The test.** `tests/scheduler/planning/test_loading.py`, whose second case is expected to fail.
