# A damaged write-ahead log counted as an intact disk

With `trust_disks`, a member whose log had one wrong bit, or no log at all, made a majority with a member that was
behind. Acknowledged jobs vanished.

Any frame that did not check out was taken for the place where a crash had cut the log, and a missing log for one
that had only just begun.

A stopped member reads its whole log. Only a frame with a sector of zeros and no later write after it is a torn
tail. Anything else, a file that is short or missing, or a `life.json` with a wrong checksum, makes the disk count
as empty, unless the member was a learner that never asked to vote. If no disk is sound, `recover` goes on from a damaged
member's database. [Zeros in the last writes](zeroed-sector-passes-for-a-torn-write.md) are a case of their own.

`tests/store/test_damage.py`: `test_a_damaged_log_does_not_count_towards_a_majority` and
`test_with_no_sound_log_the_operator_recovers_from_a_database`.
