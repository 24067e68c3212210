# No snapshot was finished under load

Found by an independent test of the system's limits. Through eight minutes of storms and bulk work at 100,000 servers no snapshot was published, and a start then replayed for 16 to 26 s.

A snapshot's 1,400 chunks were written one after another, with a rest after each. A write takes several turns of the event loop, and a busy leader's turns take 100 ms or more.

Up to 48 are now under way at once, in a window that halves when the store gives no answer. The pace goes by the clock, and not by turns.

Two first tries were wrong. A busy leader wrote snapshots without a pause, which took a quarter of its thread, so it now waits until the tail has cost as much as the last snapshot.
And each slow write polled the store for a new leader, and lost its connection when it stopped: TLS handshakes took 9% of the thread, until slow calls shared one poll.

`tests/scheduler/replication/test_snapshots_keep_up.py`, and `test_snapshots_cost_no_more_than_the_replay_that_they_save` in `test_replay_time.py`.
