# A restore that had failed was carried out minutes later, and lost the jobs since

**How it showed.** The replica that held the order was paused. The command gave up, the others went on after a true `vouch`, and
took jobs. When the replica went on, it halted them, and the store went back to the backup. An independent tester of the store
found it.

**The cause.** An order's minute was counted only while its supervisor was looking.

**The fix.** A restore is dropped a minute after it was ordered or last under way, pauses included, before any other member can
see it. One whose command has gone by the time that its file has been written is not taken. So a restore fails, and must be run
again, if a member takes over a minute to stop and read its disk.

Another tester then lost jobs within that minute. So the order is also dropped once a member shows a generation that was begun since, without this replica.

**The test.** `test_a_restore_is_not_carried_out_long_afterwards_by_a_replica_that_was_paused` in `tests/store/test_restoring.py`.
