# A member with a hung disk passed for a voter with a leader

One disk stopped finishing writes, and `doctor` said that all members vote. After another replica's reboot the store
stayed down, and `vouch` and `recover` were refused because it had a leader.

A member counted as led whenever etcd answered for its status, which needs no disk. And its supervisor waited for
ever, unseen, for an etcd that could not end.

A member counts as led only if its applied index has moved in the last 10 s; an idle one is given an empty
transaction. A member whose trial write or whose etcd's end takes 10 s counts as missing. `vouch` and `recover` try
a transaction before they believe in a leader. A hang is thus seen only after 10 s.

`tests/store/test_failed_disks.py`: `test_a_member_whose_disk_has_hung_passes_for_no_voter_and_blocks_nobody` and
`test_the_watch_tells_of_each_fault_while_it_lasts`.
A review added `test_a_disk_that_has_proved_only_slow_gets_longer`: a trial write that does finish earns the next twice
its time, so that members with slow disks do not drop out in turn as each writes a seed.
