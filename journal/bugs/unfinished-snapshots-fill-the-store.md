# Leaders that never finished a snapshot could fill the store

It was found by reading. If leader after leader dies in mid-snapshot, the log is never cut, and a full store can
take no snapshot.

A long log held back only submissions. A first fix held back every change, but heartbeats and elections are entries
too, and only a leader wrote snapshots, each at a new position.

Past 450 MB of log, no replica appends anything until a snapshot is done, but for the one entry that follows a restore.
That snapshot needs no leader: if its draft stands still for 3 s, any replica begins it again at the same position.
Each try has a name, on which its chunks are guarded, so two are never mixed. The store has two more small keys. The
cost is that a leader which dies in that state is replaced only after the snapshot.

`tests/scheduler/replication/test_compaction.py`: `test_no_change_is_taken_while_a_snapshot_is_overdue` and the three
after it.
