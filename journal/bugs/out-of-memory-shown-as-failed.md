# A job that ran out of memory was FAILED to sacct

An independent comparison with Slurm found it. Only a time limit had a state of its own. Now there are OUT_OF_MEMORY and NODE_FAIL too.
Each rests on a field. A record of an earlier release gets the first from its reason, as it is loaded.

`tests/slurm/test_listings.py`: `test_an_end_has_slurms_own_state`.
