# `scontrol update job 12` was refused, and `squeue` dropped an array's limit

**How it showed.** The first said "name a job", and the second printed `12_[3-9]` for `12_[3-9%2]`. An independent test of the clients found both.

**The cause.** Only a reservation's name could follow a space. A list of jobs does not have the limit.

**The fix.** A job's number can too. `squeue` asks for the limit of each array that has a joined row.

**The test.** `test_a_job_s_number_needs_no_equals_sign` in `tests/slurm/test_changes.py`, and `test_elements_that_wait_for_their_arrays_limit_say_so` in `tests/slurm/test_answers.py`.
