# A step waited for ever beside free GPUs

**How it showed.** In a job of two nodes, one step served from all the GPUs of the first. Its client,
`srun -n2 --gpus-per-task=1`, never started. An independent tester of the fixes found it.

**The cause.** [An earlier fix](srun-packs-its-gpus.md) spread every such step over the job's nodes, even if one was
full, or if rounding made the step hold GPUs that it had not asked for.

**The fix.** In those two cases a step that names no nodes goes on the fewest that hold it. It has the same tasks either way.
If the spread step starts first, one that needs a whole node still waits for it, as under Slurm; `--nodes` avoids that.

**The test.** `test_a_step_keeps_to_fewer_nodes_rather_than_wait_or_hold_spare_gpus` in `tests/slurm/test_as_slurm.py`.
