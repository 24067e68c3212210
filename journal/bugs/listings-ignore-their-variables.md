# sacct, squeue and sinfo ignored their input variables

An independent comparison with Slurm found it. `SLURM_TIME_FORMAT=%s` still gave a date, and `SQUEUE_STATES` filtered nothing, since no code read them.
`slurm/other_tables.py` now has every option and variable of the three manuals.

`tests/slurm/test_listings.py`: `test_dates_follow_the_time_format_and_still_sort_by_time` and the two after it.
`tests/slurm/test_listings_beside_slurm.py` compares the table with the manuals, and some lines with Slurm's output.
