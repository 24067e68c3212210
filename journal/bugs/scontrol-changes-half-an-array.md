# `scontrol` confirmed a change that an array's running elements lacked

**How it showed.** After `scontrol update JobId=12 TimeLimit=...`, the running elements were killed at the old limit. `scontrol release 12`
left an element held. An independent test of the clients found it.

**The cause.** Hocket's commands for an array reach only what waits with it, and Slurm's reach every element.

**The fix.** `scontrol` changes the array first, so that no more elements start as they were, and then each element that lacks the change.
If any refuses, it exits with 75 and names it. One entry for all was rejected: an element that is stopping or near its limit would have
barred the extension of all others. `TimeLimit+=` is refused for an array.

**The test.** `test_an_array_s_new_limit_reaches_its_running_elements` in `tests/slurm/test_changes.py`.
