# A guest's agent outlived a killed reaper, and got a twin

**How it showed.** After the next `hocket up`, every job there failed. An independent test of guests without Slurm found it.

**The cause.** Only the reaper ended a guest's processes.

**The fix.** All that the reaper starts carry the path of the node's lock in a variable. The lock's holder ends such processes, and its server's tagged ones, before it begins and after it leaves. Making the keeper a subreaper would not have covered the death of both.

**The test.** `test_a_named_machine_has_one_agent_which_leaves_last_and_may_come_back` in `tests/guest/test_joining.py`.
