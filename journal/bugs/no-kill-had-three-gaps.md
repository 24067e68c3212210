# `--no-kill` hung a visitor's `srun`, excused any refusal, and was ignored by `salloc`

An independent test of the clients found all three.

- Only a job's own steps asked which servers were lost, so `srun --jobid` waited for ever for a fenced one. The connection to a shim now asks, for both kinds.
- After a loss no refused step failed the job. Now only one that would have fitted on the whole job is excused.
- `salloc`, and an `srun` that makes its own job, never read the option. They refuse it.

`tests/slurm/test_no_kill.py`: `test_a_step_from_outside_ends_at_the_fence_and_other_refusals_still_count`. `tests/slurm/test_components.py`: `test_what_cannot_be_honoured_is_refused_by_name`.
