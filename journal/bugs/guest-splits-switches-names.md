# A guest made one rack of switches with dots in their names

**How it showed.** Under a topology as Topograph writes it, all nodes were in rack 0. An independent test of guests under a real Slurm found it.

**The cause.** SLURM_TOPOLOGY_ADDR was split at every dot.

**The fix.** The rack's key is that whole address, less the node's name.

**The test.** `test_its_rack_cores_and_memory_are_slurms` in `tests/guest/test_allocation.py`.
