# A job that ran out of memory was FAILED to sacct

An independent comparison with Slurm found it. Only a time limit had a state of its own. Now there are OUT_OF_MEMORY and NODE_FAIL too.
The first is read from the job's reason, as TIMEOUT is, since records that are already in the history have it nowhere else.

`tests/slurm/test_listings.py`: `test_an_end_has_slurms_own_state`.
