# The only task of `srun --pty` awaited other ranks

An independent test of the fixes found it. The login node's deputy had caused it. The task had torchrun's variables of the whole layout,
though no other starts. It is now a world of one.

`tests/slurm/test_srun_anywhere.py`: `test_a_terminal_s_only_task_awaits_no_other_rank`.
