# Refused submissions filled the store's memory

One user sent a job of 120 kB again and again under a key that was taken. Each try was refused, and yet within
two minutes every replica's machine held over 2 GiB.

A command is refused by applying it, so it is in the log. etcd keeps its last 10,000 writes in memory whatever
their size, and nothing bounded the mean size of an entry.

Entries now have a mean size of 16 KiB at most, after a burst of 32 MB. Beyond that the leader appends empty
entries before it takes more commands, which holds for every kind of command and sender. So that others do not
wait behind a flood, each user has only two submissions of over 4 KiB in service at a replica. The cost is
speed: a long stream of large jobs takes one write to the store for each 16 KiB.

`tests/scheduler/replication/test_log_pace.py::test_refused_submissions_do_not_raise_the_mean_size_of_entries`,
and `tests/scheduler/api/test_floods.py::test_a_user_has_few_large_submissions_on_their_way_to_the_log`.
