# The tap's trial could not pass on NVLink racks

An independent reading of NCCL's source found it, and showed it with a stand-in for NCCL. No GPU was run.

**The cause.** NCCL counts an NVLink domain as one node, the tap records nothing within a node, and the trial's two servers were in one rack.

**The fix.** The trial sets `NCCL_MNNVL_ENABLE=0`, so its bytes cross the network.

**The test.** `tests/cli/test_tap_trial_crosses_the_network.py`.
