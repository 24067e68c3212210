# A guest that left ran no epilog, and reported no end

**How it showed.** After `hocket down`, what a running job's prolog had set up stayed on the node. An independent test of guests without Slurm found it.

**The cause.** The keeper ended the agent and the replicas before the jobs.

**The fix.** It does as a server's shutdown does, with the same code: the shims are warned, and a last agent stays for them. A job that outlasts its 20 s is killed, so that its epilog still runs. The replicas leave after the allocation's last agent, and are started again if Slurm has signalled them too.

**The cost.** Leaving takes a second or two more, and up to 10 s more where no replica answers. Under `proctrack/linuxproc`, which signals the replicas too, three nodes with a job that used its grace of 10 s left after 15 s, in one run on a busy machine.

**The test.** `test_a_named_machine_has_one_agent_which_leaves_last_and_may_come_back` in `tests/guest/test_joining.py`.
