# A running member with a wrong bit in its head answered from the past for ever

**How it showed.** One bit of `hocket/head` was changed in one member's database. A replica that then started beside it said
`not_found` of an acknowledged job, and `store status` showed three voters. An independent tester of the store found it.

**The cause.** Every append is guarded on that value. The member failed all those guards, and so stood still, while etcd counted
it as up to date.

**The fix.** Every 2 s a supervisor compares its member's head with the end of its log, and replaces the member if they differ. A
read in those 2 s can still be stale: only asking a second member for every read would close that. It takes damage under a running
etcd, as from bad memory.

**The test.** `test_a_member_with_a_wrong_bit_in_its_head_is_replaced` in `tests/store/test_running_damage.py`.
`test_no_read_is_stale_before_such_a_member_is_replaced` is expected to fail.
