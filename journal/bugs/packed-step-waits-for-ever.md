# A step that had once been packed waited for ever

**How it showed.** In a job of two nodes with 4 GPUs, a server held one on each. Its client, `srun -n4 --gpus-per-task=1`, came
while a third step held two more on each, and never started, even when that had ended. Nor did `-n3` beside a server with two
on each. An independent tester of [the last fix](spread-step-waits-for-ever.md) found it, before any release.

**The cause.** That fix chose once between spreading and packing. A step that it packed then waited for room on one node.

**The fix.** It waits for both, and takes whichever is free first. If both are, it takes the one that holds fewer GPUs, or else
is spread. So a step may hold spare GPUs where it would have waited.

**The test.** `test_a_step_that_fits_on_no_one_node_is_spread_once_it_can_be` in `tests/slurm/test_as_slurm.py`.
