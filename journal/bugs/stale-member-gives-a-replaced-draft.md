# A replica could load parts of two drafts as one snapshot

**How it showed.** When the log is overdue, a draft can be replaced by another of the same position. A member that was behind then
still gave the first one's chunks, for the second one's manifest. An independent tester of the core suspected it from the code. We
showed it with the log's own calls, and not on a cluster.

**The cause.** A chunk's key has only its position and number, and any member may be asked.

**The fix.** Each read of chunks takes that member's manifest too, which must be the same.

**The test.** `test_nor_does_a_member_that_is_behind_give_the_draft_that_was_replaced` in
`tests/scheduler/replication/test_compaction.py`.
