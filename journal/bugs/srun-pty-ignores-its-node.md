# `srun --jobid -w n2 --pty` opened its shell on n1

**How it showed.** It also saw all GPUs, and had no time limit. An independent test of the clients found it.

**The cause.** With a terminal, no layout was made.

**The fix.** The deputy lays the step out, and the caller starts its first task there. In a job that has no `srun`, such options are
refused. See [the design](../srun-has-a-deputy.md).

**The test.** `test_a_terminal_is_on_the_node_and_the_gpus_that_were_asked_for` in `tests/slurm/test_srun_anywhere.py`.
