# Across an upgrade, two steps were given the same GPUs

**How it showed.** A script's `srun`s of format 1 held all its GPUs. After the upgrade its next one did not wait, but started beside one of
them. An independent tester of the operator's tools found it.

**The cause.** `srun`s share GPUs by locking bytes of a file. Format 2 moved the bytes of every node but the first.

**The fix.** `srun` locks both bytes of a GPU. The old one lies in room that the first node does not use, which lasts for a job's first 4,096 GPUs.

**What it cost.** One more lock for each GPU.

**The test.** `tests/slurm/test_shares_across_an_upgrade.py`.

**Since then.** 12b45d8e removed that test.
