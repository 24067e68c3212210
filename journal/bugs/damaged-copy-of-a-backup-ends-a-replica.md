# A damaged copy of a restored backup ends its replica

An independent test of the operator's tools found this by reading. A restore leaves a copy of the backup with each replica, which takes the
history from it. It never checked that copy, so a flipped bit in a page's length raised an error that nothing caught, at every start. The
fix that made restores whole had caused this.

The replica now checks the copy's checksum first, and drops a damaged one with a warning.
`test_a_damaged_copy_of_a_restored_backup_ends_no_replica` in `tests/scheduler/history/test_coming_back.py` shows it.
