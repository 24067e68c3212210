# A job inherited its submitter's `SLURM_JOB_SEGMENT_SIZE`

An independent test of the clients saw it. The name was missing among the variables that describe an allocation, and is now there.

`tests/slurm/test_answers.py`: `test_a_job_inherits_no_size_of_segments`.
