# An old disk undid a restore

One clock was a day ahead at some cold start. Much later a backup was restored while one replica was off. At the
next cold start that replica's old disk won, and every job since the restore was lost.

Every generation's number was at least the highest of the members' clocks, and never came down. A restore relied on
the time to outrank the disks that it left out.

A cold start now only counts up from the highest generation that a disk knows. The time comes in only with an
operator's order: for `restore` and `recover` from the clock that was checked against the others, and for `create`
from the slowest. It is in milliseconds, so it is above every number of the last format. An order has a new field.

`tests/store/test_restoring.py`: `test_a_clock_that_was_once_ahead_lets_no_old_disk_undo_a_restore`.
