# Readers of sacct's table lost its first job

An independent test of the clients found it. The header lacked Slurm's line of dashes, so `tail -n +3` dropped a job.
The table now has Slurm's header, usual columns and widths. A column grows rather than cut a cell unasked, since after a restore a job's number has 13 digits.

Of the same kind: `--long` lacked its line with the date, a job with no name had an empty cell, and `sinfo` cut long names of nodes and pools.

`tests/slurm/test_listings.py`: `test_the_table_of_sacct_has_slurms_header_and_columns`.
