# A job with `--time=UNLIMITED` was killed at its pool's usual limit

**Found by** an independent test of Slurm's commands against a real Slurm.

**Cause.** "No limit" and "not given" were both sent as none, and the pool gives the latter its usual limit.

**Fix.** Beside a usual limit, the client sends the pool's longest, and says so, or else a year, as `scontrol update` already did.

**Test.** `test_only_a_job_that_names_no_limit_gets_the_usual_one` in `tests/slurm/test_calendar.py`.
