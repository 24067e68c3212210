# A restore could not run over a log that the replicas could not read

The store held an entry of another format. Each replica exited when it got there, again and again, and `hocket store
restore` found nobody to take its order.

The supervisor that carries out a restore lives in the replica's process, and any failure to read the log ended that
process.

Such a replica now stops serving and says why, but keeps its supervisor. It reads afresh as soon as the store is
restored, and meanwhile tries another member's copy at growing intervals. A service manager no longer sees it fail.

`tests/store/test_unreadable.py`: `test_a_backup_is_restored_over_a_log_that_the_replica_cannot_read`.
