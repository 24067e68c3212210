# `scancel 12 13 14` cancelled nothing if 13 was another user's

An independent test of the clients found it. `scancel` first reads the jobs to order them, and one refusal ended that. `squeue -j`, `sacct -j` and `scancel --signal` did the same.

Among several jobs, one that the caller may not see is now named on stderr and left out of the reading. Its own cancellation or signal is then refused, and the command fails after it has done the rest.

`tests/slurm/test_changes.py`: `test_another_user_s_number_spoils_only_itself`.
