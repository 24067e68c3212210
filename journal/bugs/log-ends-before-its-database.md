# A log that had lost its last pages passed for whole

**How it showed.** An independent tester of the store's fixes zeroed the last pages of one log after a power cut. With
`trust_disks` and one replica off, the store went on without an acknowledged job. If that disk was the furthest on, no
seed could be made of it, and it counted as missing for ever. A site of one replica then never came back.

**The cause.** Such a log is just what a power cut leaves, and [we had argued](zeroed-sector-passes-for-a-torn-write.md)
that the disk proves nothing. But the database beside it had those writes, and was read only to make a seed. There etcd
skipped our own writes, whose indexes it had applied already, and the timeout was taken for a slow machine.

**The fix.** A stopped member reads the index that its database has applied (`store/managed/database.py`). If the log
ends before that, the disk is damaged. The other disks then serve, or `hocket store recover` goes on from the database.

**The cost.** A few small reads, and we now depend on the layout of bbolt's pages; a file that we cannot read proves
nothing. An etcd that let a lagging follower save its database before its log could have a sound disk called damaged.
That would cost only time, since all that such a follower applies was committed without it.

**The test.** `tests/store/test_log_behind_database.py`. The scenes of `test_doubtful_disks.py` now put back the database
from before their last write. Whether it had that write was a matter of chance, and after a torn write it cannot.
