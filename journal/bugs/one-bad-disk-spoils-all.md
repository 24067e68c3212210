# One wrong bit was copied to every replica

One wrong bit in one member's database gave a job another command on all three replicas after a cold start, or made
every replica exit. A backup of that store was called checked.

etcd's database has no checksums, Hocket's entries had none, and nothing read a seed or a backup before it was used.

Entries and claims end in a checksum of their key and value. A seed or a backup is unpacked and read back in full:
each checksum, that the log has no gap and ends at its head, and that the snapshot is complete. A disk that fails
counts as empty, a backup is taken from another member, and a replica that reads a wrong checksum turns to another
member. A member that rejoins checks its copy in the same way before it votes, and has another member lead etcd if
that is damaged. This is state format 2, and format 1 is still read. An entry is 4 bytes longer, and a cold start or
a rejoining unpacks and reads the store once more, and needs the room for that. In three runs of `bench/run store`
on a busy machine, a cold start of 1 MB took 1.1 to 1.2 s where it had taken 0.8 to 1.0 s, and one of 200 MB 7.0 to
8.1 s against 5.7 to 6.8 s. Rejoining with 200 MB took 1.6 to 1.9 s against 0.9 to 1.3 s. That filler is copied but
not read, so a real log costs more.

`tests/store/test_damage.py`: `test_a_wrong_bit_is_not_copied_to_the_others`,
`test_a_member_that_rejoins_takes_no_damaged_copy` and `test_a_backup_is_taken_from_a_sound_member_or_not_at_all`.
