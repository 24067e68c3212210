# A step waited for ever for a GPU that no task had

**How it showed.** `srun -n3 --gpus-per-task=1` was spread over two nodes, and locked two GPUs on each. A client that it waited
for needed the spare one. An independent tester of [the last fix](packed-step-waits-for-ever.md) found it.

**The cause.** A step asked every node for as many GPUs as its first.

**The fix.** It asks each node for what its tasks there need, with `--gpus` too.

**The test.** `test_a_step_that_is_spread_unevenly_holds_no_spare_gpu` in `tests/slurm/test_as_slurm.py`.
