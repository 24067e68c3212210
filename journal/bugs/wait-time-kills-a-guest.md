# Slurm's WaitTime killed a guest with several tasks on a node

**How it showed.** The step got SIGKILL that long after it began. An independent test of guests under a real Slurm found it.

**The cause.** All tasks but each node's first exited at once.

**The fix.** Whichever task gets the node's lock runs the guest. The others wait for that lock, and then exit.

**The cost.** Each spare task is an idle Python process.

**The test.** `test_a_nodes_spare_task_leaves_only_with_its_keeper` in `tests/guest/test_joining.py`.
