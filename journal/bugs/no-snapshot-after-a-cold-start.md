# A storm after a cold start replayed the return of every server

Found by the benchmark of a full site. All replicas were killed 100 s after a cold start. They replayed for 42 s on a crowded machine, and the first job started after 70.

No snapshot is written before a replica's first digest. That made way for the returning servers for up to two minutes, and then got at most 10 ms of each turn of the event loop.

Once the tail is 6 s long, it now makes way for 30 s at most, and then gets up to 40 ms of a turn. The cost is that the last servers of a slow cold start share the thread with a digest and a snapshot.

`test_a_rush_that_follows_a_start_puts_off_the_first_snapshot_only_briefly` in `tests/scheduler/replication/test_replay_time.py`.
