# A guest's hook asked the outer Slurm about Hocket's jobs

An independent test of the fixes found it. An epilog's `squeue -w localhost` listed the allocation, and not the job that still ran there, so it could take a busy server for empty.

**The cause.** Only jobs got the guest's own commands.

**The fix.** Hooks get the same `PATH` and `SLURM_CONF`.

The same test showed that a replica's memo stayed in the node's /dev/shm after the guest had left. It now lies in the guest's own folder there, and goes with that.

**The test.** `test_a_guest_fences_on_slurms_word_alone_and_keeps_its_queue` in `tests/guest/test_under_slurm.py`.
