# `sacct --state` went by a job's present state

An independent test of the clients found it. What ran in a period was missing, and what failed later was listed, since the state and the period were separate filters.
Each state is now judged by its own span, and the period has Slurm's defaults.

`tests/slurm/test_listings.py`: `test_sacct_selects_by_the_states_that_a_job_had_in_the_period`.
