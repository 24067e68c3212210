# Leaders that never finished a snapshot could fill the store

It was found by reading. If leader after leader dies in mid-snapshot, the log is never cut, and a full store can
take no snapshot.

A long log held back only submissions. Every other change was still appended.

Past 450 MB of log the leader appends only empty entries until a snapshot is done, so changes wait for that. Empty
entries still grow the log, by four small ones a second, so filling the store would take weeks in which no leader
lives through one snapshot.

`tests/scheduler/replication/test_compaction.py`: `test_no_change_is_taken_while_a_snapshot_is_overdue`.
`test_the_log_stops_growing_while_a_snapshot_is_overdue` shows what remains, and is expected to fail.
