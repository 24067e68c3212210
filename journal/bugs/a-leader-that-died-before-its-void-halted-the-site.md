# A leader that died before its void halted the site

**How it showed.** The design of voids left it open. A command raised, the leader was killed before it could void the entry, and every replica halted, also after each restart.

**The cause.** The dead process stayed on the list of those that may have acknowledged the entry, since nothing showed that it had not.

**The fix.** Each replica notes in shared memory the last entry that it has applied. Its next process reads that, and takes the dead one's place on the list. [The design](../voiding-an-entry.md#an-applier-that-dies) has the options.

**What stays.** If the machine goes down, the note is lost. That page [proves](../voiding-an-entry.md#a-dead-machine) that only a wait in every entry would help.

**Its cost.** A file of under 4 KiB in `/dev/shm` for each replica.

**The tests.** `test_the_site_goes_on_though_the_leader_dies_as_an_entry_raises` and the next in `tests/scheduler/replication/test_voiding.py`, and `test_memo.py` there. The simulation of voids now kills and reboots replicas as they raise.
