# A member with an older etcd never joined, and did not say why

An independent test with other releases of etcd found it. A failure to start was noted only for a newly seeded member, so one that joins
tried again ten times a second. It is now noted for any member that has yet to vote. That one stays away for longer each time, and `doctor`
gives etcd's words.

`tests/store/test_older_etcd.py`: `test_a_member_whose_etcd_cannot_join_says_why`.
