# Slow writers of an overdue snapshot undid each other for ever

An independent tester found it by reading [the fix for overdue snapshots](unfinished-snapshots-fill-the-store.md),
and showed it in the simulation. If chunks took 6 s to store, no snapshot was ever finished, and nothing was appended.

Any replica began the draft again once it had stood still for 3 s, though a request to a slow store may take 8.

A replica now waits twice as long after each of its own tries, up to 96 s. The cost is that wait, if writer after
writer dies while this replica lives.

`tests/scheduler/replication/test_compaction.py`: `test_slow_writers_of_an_overdue_snapshot_do_not_undo_each_other_for_ever`.
