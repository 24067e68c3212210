# A running member with a wrong bit in its head answered from the past for ever

**How it showed.** One bit of `hocket/head` was changed in one member's database. A replica that then started beside it said
`not_found` of an acknowledged job, and `store status` showed three voters. An independent tester of the store found it.

**The cause.** Every append is guarded on that value. The member failed all those guards, and so stood still, while etcd counted
it as up to date.

**The fix.** Every 2 s a supervisor compares its member's head with the end of its log, and replaces the member if they differ. A
read in those 2 s could still be stale, and we thought that only asking a second member for every read would close that. It was a wrong guess: a
replica knows about where the log ends, so it reads those entries in the same transaction as the head, and turns to another member if the last is not the
one that the head names. That adds no round trip, unless the replica is three or more entries behind. A checksum in the head would have changed a released format, and
etcd finds the greatest key of a range only by reading all of it.

**The test.** `test_a_member_with_a_wrong_bit_in_its_head_is_replaced` in `tests/store/test_running_damage.py`.
`test_no_read_is_stale_before_such_a_member_is_replaced` is beside it.
