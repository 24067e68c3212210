# `scancel --signal=USR1` killed a trainer's workers

An independent test of the clients found it. The signal went to each task's process group, so workers with no handler died, and the job failed. Without `--full` it now goes to the task alone, as the notice of a time limit does. A shell that is the task must pass it on.

`tests/slurm/test_signals.py`: `test_only_full_reaches_a_task_s_workers`.
