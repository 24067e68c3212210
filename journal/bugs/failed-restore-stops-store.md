# A restore stopped the store before it had read its backup

A backup lay in a folder that the command could read and the replica could not. Every member was stopped, the
restore failed, and with one replica off the store stayed down.

The command sent only the file's path, and the supervisor first opened it after all had halted.

The command sends the bytes. The supervisor keeps a copy and unpacks it on trial before it takes the order, and
otherwise answers with the error. That takes room for one more copy during a restore, and is a new request between
the command and the supervisor. A restore that is killed halfway was tried too: it has happened wholly or not at
all, and can be run again.

`tests/store/test_restoring.py`: `test_the_replica_need_not_see_the_backup_and_stops_nothing_if_it_cannot_take_it`
and `test_a_restore_that_is_killed_is_all_or_nothing_and_can_be_run_again`.
