# A logout took `srun` from a guest's running job

**How it showed.** With logind's RemoveIPC, a logout empties the account's part of /dev/shm. The script skipped its next step, and succeeded. An independent test of guests under a real Slurm found it.

**The cause.** A guest kept its agent's and its jobs' files in /dev/shm, under its user's account.

**The fix.** They are in a private, locked folder in /tmp. systemd-tmpfiles does not age a locked folder.

**The cost.** The gate's file and the tap's rings of a guest are mapped from /tmp, which may be a disk. That was not measured. A lab's, and those of any other agent that is not root, are still in /dev/shm.

**The test.** `test_a_named_machine_has_one_agent_which_leaves_last_and_may_come_back` in `tests/guest/test_joining.py`.
