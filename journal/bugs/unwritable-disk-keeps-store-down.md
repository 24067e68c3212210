# One read-only or full disk kept the store down

After a power cut one replica's disk took no writes. The two sound ones waited for it for ever, even with
`trust_disks` or after `vouch`, and went on only once it was switched off.

A proposal needed the promise of every member that answered, and a member that failed to make the seed was chosen
again each time.

A member that does not vote tries a small write each second. If that fails, or its own work does, its report says
why, and the others treat it exactly as one that is off. After a failure it stays away for 10 s, doubling to 320 s,
and a member that comes back no longer spoils a seed that is being made. So one passing error costs 10 s where every
member is needed. The report has a new field, and `hocket store status` the states `failed` and `damaged`.

`tests/store/test_failed_disks.py`: `test_two_sound_members_go_on_beside_a_read_only_one` and
`test_a_member_with_no_room_for_the_seed_gives_way_to_the_next`.
