# After a harmless change, a restart set timed jobs free for good

An independent test of turns found it. `hocket timing on`, which was on already, was followed by a restart of the scheduler, and the agents came back 14 s later.

**The cause.** The log keeps a change until a decision answers it, so the next planner solved those jobs again. It had no flows yet, took unknown paths for no rivals, and freed them.
When the flows came, it took the new plans to have been made for those paths.

**The fix.** A job that has turns on paths which the planner cannot tell was planned by one that knew more. Until its flows come, its loops teach nothing, and no turns in its racks are changed.
A job that is drawn again is timed when its flows come. A switch that changes nothing is no longer kept.

**What it cost.** While such a job's agents are away, a newcomer in its racks joins no timed group. That ends after 15 minutes.

**The test.** `tests/planner/test_timing_after_a_restart.py`.
