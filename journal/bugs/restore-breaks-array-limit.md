# After a restore, an array passed its limit

An element of an array with a limit of 1 started after the backup. After the restore and a release, a second
element started beside it.

The limit counted the elements that the state has as queued or placed. That one was held, and ran as an
orphan.

Elements that run as orphans count too, and the array is looked at again when one has gone.

`tests/scheduler/core/test_restores.py::test_an_element_that_runs_unknown_to_the_backup_counts_against_the_limit`.
