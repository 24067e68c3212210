# A busy leader was deposed

Found by an independent test of the system's limits. Of 45 elections at 100,000 servers, 39 had no fault behind them.

A leader greets from its event loop, so one in a long turn was as silent as a dead one, and had 1.5 s. A long entry also stalls the followers, which woke to find the leader unheard, and their connections overdue.

A second thread now sends pulses while the first makes progress, and a replica's own stalls count against no other. [The design](../a-busy-leader.md) has the times.
It costs a thread, and a TLS handshake with each other replica in a turn of over 0.5 s. A leader that works without ever appending can keep its place for 13.5 s.
If all replicas were paused and only the followers wake, the election takes 1.2 s, where it took 0.3.

`tests/scheduler/replication/test_slow_leader.py` and `tests/scheduler/transport/test_pulse.py`.
