# On a starved machine, a user's flood changed the leader

**How it showed.** In an overloaded fault run. Two clusters that played `flood` on two cores showed it in five of six floods.

**The cause.** Not a long stall, as we had guessed: the event loop ran 0.2 to 0.6 s late, with only 5 to 20 ms of processor time in that. But a call to the store takes several turns of the
loop, and had 0.5 s. So the leader took its own lateness for a silent member, dropped the connection, shook hands with another member, read the head and tried again. That took longer than the followers waited.

**The fix.** A call's deadline is counted in ticks of 50 ms, of which a pause of any length is one. And followers wait 2 s longer for a leader that they still hear.

Three versions played `flood` side by side, once on five cores and twice on three:

| version | elections with no fault | appends that failed | jobs acknowledged |
| --- | --- | --- | --- |
| before | 5, 10, 3 | 11, 15, 5 | 396, 108, broke off |
| the deadline alone | 0, 0, 0 | 0, 0, 0 | 758, 835, 721 |
| both | 0, 0, 0 | 0, 2, 1 | 884, 743, 698 |

The longer wait gained nothing in those runs. It was kept because the slowest append still took 1.4 s, and followers stood after 1.5 s.

**What it costs.** A leader that has lost the store, but not the other replicas, is replaced after 3.5 s.

**What is left.** So starved, one or two answers in each run still came after the 6.5 s that the fault run allows, and 23 of 35 tries never saw the flooder turned away. Refusing a request takes
time that no limit bounds. On three cores of its own a cluster had no violation.

**The tests.** `tests/scheduler/replication/test_slow_leader.py`, and for the deadline `tests/store/test_slow_status.py`.
