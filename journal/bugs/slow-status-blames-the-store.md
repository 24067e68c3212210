# A slow `hocket store status` blamed the store

**How it showed.** At a load of 146, an independent check saw no five voters for 90 s, though the logs showed them after 13.
It kept only the last answer. But in that run a look after a mere handover took 11 s, where 1 s is usual, so the command was starved.
Run for 5 ms in every 55, it called four of five sound members `leaderless`. Run for 5 ms in every 405, it called all `silent`,
and said to start their replicas.

**The cause.** Each member had one second to answer, TLS handshake included, and the time in which the command itself did not run counted.

**The fix.** An operator's commands count that second in ticks of 20 ms, of which a pause is one (`store/patience.py`), up to
a minute. That covers `doctor`, and the looks before a restore, a recovery or a `vouch`. Supervisors keep their deadlines.
On a busy machine a command takes longer to give up on a dead member.

**The test.** `tests/store/test_slow_status.py`.
