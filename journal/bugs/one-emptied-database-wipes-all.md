# One emptied database wiped the whole store

After a power cut, the database files of one member came back empty while its write-ahead log was whole. The store
started by itself with no jobs at all.

A disk was judged by its log alone. The seed was made by replaying that log onto an empty database, where every
transaction failed its guard, and was then given to every member.

Each seed now carries a mark with its generation, and a member's life says which mark its database must have. A
database must also hold every append of its log whose guards still hold, which covers stores of format 1. A disk
that fails counts as empty, and the next one makes the seed. With too few sound disks the store names the bad ones
and overwrites nothing. The cost is a new key in the store, and new fields in `life.json` and in the supervisors'
messages (version 2).

`tests/store/test_damage.py`: `test_an_emptied_database_does_not_empty_the_store`,
`test_with_two_damaged_disks_the_store_names_them_and_destroys_nothing`, and the slow
`test_each_file_is_damaged_in_each_way`.
